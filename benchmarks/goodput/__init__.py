"""Goodput: the cost of the batches that counted, over the seconds that machines were up."""
