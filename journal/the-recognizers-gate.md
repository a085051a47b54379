# The recognizer's gate, on seeds that were chosen first

Seeds 101 to 116 have been looked at after each change to the codec, so they are no longer fresh. The gate's next run takes **seeds 201 and up**, as many for each row as
the row has today: 201 to 216, 201 to 208, or 201 to 206. This was written before any of them had run. Each runs once. Leads are tried on seeds below 100.
