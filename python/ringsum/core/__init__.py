"""The NumPy interface: `join`, `Ring`, `Step`, the settings, the errors and the collectives."""
