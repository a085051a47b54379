"""`python -m ringsum` is the `ringsum` command."""

from ringsum.cli import main

main()
