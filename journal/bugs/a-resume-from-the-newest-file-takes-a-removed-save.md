# A resume from the newest file took a removed save

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** A script that resumes from the entry with the latest `getctime` went back to step 30, though 50 was saved.

**Cause.** The hidden file was made after the save.

**Fix.** After an unchecked save's removals, the save's own `ctime` is renewed.

**Cost.** 10 ms for each file of such a save. A kill inside that time still leaves the hidden file newest.

**Test.** `test_no_hidden_file_has_changed_later_than_the_save`
