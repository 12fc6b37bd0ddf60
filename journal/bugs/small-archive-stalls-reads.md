# Two small archives blocked `ls`

Found by the independent test under stress. Their `direct_url.json` files had 12,000 short lines.

## Cause

The check of Python environments parsed the whole file again for each line, and never gave way.

## Fix

It parses each file once, and gives way between files.

## Test

`records_of_many_lines_are_each_read_once` in `crates/files/disk/tests/disk/venvs.rs`, and
`test_an_odd_archive_holds_up_no_listing` in `scenarios/overload/test_turns.py`.

## Cost

None.
