//! Connections authenticated and encrypted from a job's secret.
