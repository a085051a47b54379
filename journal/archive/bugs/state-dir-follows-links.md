# A planted file in `state_dir` was overwritten, or became the live residual

## How it showed

In a `state_dir` that others could write to, a link under a residual's name had our checkpoint
overwritten. Another user's file under that name was mapped, and what that user wrote was summed.

## Cause

The files were opened by name, following links, and nothing looked at what had been opened.

## Fix

They are opened without following links, and refused unless the descriptor is of a plain file with
one name, which is ours and which others cannot write. Where the file system forces an owner or a
mode, as NFS does on root, a file passes if it is like one that we make there. Drafts are made
exclusively.

## Test

`test_what_another_user_may_have_planted_is_refused` in `tests/test_residual_files.py`.

## Cost

A residual file that has a second hard link, or that was made by another account, now stops `join`
until it is removed.

## Attack

A pipe, a folder and a dangling link under a residual's name were each refused, and the link's
target was not made.
