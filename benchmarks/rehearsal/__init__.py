"""The reference job, scaled, from launch to its last checkpoint, with every kind of trouble."""
