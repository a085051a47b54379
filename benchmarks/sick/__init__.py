"""How much of its healthy workers' work a job keeps while some machines are sick."""
