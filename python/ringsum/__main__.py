"""`python -m ringsum` is the `ringsum` command."""

from ringsum.tools.cli import main

main()
