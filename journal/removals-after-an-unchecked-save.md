# What a removal keeps after an unchecked save

## The problem

A save by a function that nobody has read back [costs no earlier one](confirming-a-save.md), so what it removes is hidden. In 0.3.0 every removed file was hidden, and the next save swept the folders that it named.
Five bugs came of that. Three filled the disk, one lost half of a checkpoint of two files, and one made a hidden file look newest.

## The options

| option | result |
|---|---|
| Put the removal off, and leave the file its name | It hides nothing. But `Saved.removed` comes a save late, a script that lists its folder sees more than it keeps, each restart leaks a save, and a checkpoint of two files is still unprotected. |
| A hidden file goes when the save that displaced it goes | It protects two files. With the last K saves kept, it takes room for 2K. |
| Find hidden files by a pattern over the whole path | It needs no memory, but `run-1/` would sweep `run-2/`. |
| **Hide the newest of each series, until its save's series has a later one** | Room for one more checkpoint, however many files that has. |

A series is the names that differ only in their numbers. That is a guess, but it decides only when a spare copy is freed. Names with no series fall back on the second option.

The first form hid one file of each series, and so [lost a checkpoint in numbered parts](bugs/numbered-parts-lose-their-fallback.md). Now a file is deleted outright only if it differs from the newest removed one in every number in which that differs from the series' last save. In doubt it is hidden.

## What is left

Two torn saves in a row still lose the good one, since nothing can tell them from whole ones. These options were weighed by reading, and only the last was built.
