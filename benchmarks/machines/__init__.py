"""Jobs that need no accelerator and check their own answers, for trying a real fleet."""
