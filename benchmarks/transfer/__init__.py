"""What it costs to start a job, and to restart its workers, with a state of 12 bytes a value."""
