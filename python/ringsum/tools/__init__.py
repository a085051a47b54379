"""What an operator runs beside a job, and the command line."""
