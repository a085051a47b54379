"""Steady and uneven training recipes through the real `Job`, against float32."""
