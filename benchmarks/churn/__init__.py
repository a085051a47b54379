"""`make churn`: what it costs a job when its workers keep going and coming."""
