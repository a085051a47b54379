# `ringsum drill` saw no files when `TMPDIR` was under `/dev/shm`

## How it showed

It passed a script that it fails with the usual temporary folder.

## Cause

The probe ignores writes to devices and caches by their absolute path, which included that of its
own scratch folder.

## Fix

The scratch folder's own path is taken off first.

## Test

`test_a_script_that_saves_beside_its_settings_saves_in_the_scratch_folder` in
`tests/drill/test_real_files.py`, whose scratch folder is in a `.cache`.

## Cost

None.
