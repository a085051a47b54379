# A warm spare is never checked again

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** A spare that had been sick for 75 s took a place, though a healthy one waited.

**Cause.** The check was tended only while the host had no warm script.

**Fix.** It runs beside that script. If it fails, the script is ended and the check runs again alone.

**Cost.** A check that needs the whole machine restarts the warm script each minute.

**Test.** `test_a_warm_spare_that_falls_sick_takes_no_place`.
