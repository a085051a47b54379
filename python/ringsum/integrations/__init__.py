"""ringsum inside frameworks that own the training loop. docs/frameworks.md is the guide.

Each module needs its framework, which the extra of the same name installs: `accelerate`,
`lightning` (for `fabric` too), `speechbrain` and `transformers`.
"""
