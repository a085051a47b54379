"""Models of up to 300e6 values, whose members and codec are simulated on one device."""
