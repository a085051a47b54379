# Two parts in one round

Draft.
