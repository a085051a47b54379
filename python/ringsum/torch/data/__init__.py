"""`Loader`, for a script's own loop. docs/data.md is the guide."""
