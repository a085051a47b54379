"""What PyTorch training gains on slow links, and what it pays for copies on a GPU."""
