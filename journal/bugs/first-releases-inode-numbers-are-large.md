# Files of 0.1.0 had large inode numbers

**Found by** our own review of [inode numbers](../inode-numbers.md#version-1).

**How it showed.** A file that 0.1.0 made in a session shows a number above 2^52, which gives a 32-bit program `EOVERFLOW`.

**Fix.** A lease gives such a file its tree's next number before a lookup or a listing first shows it, and saves that as any change. Times stay as they are, and old positions are not rewritten.

| option | why not |
|---|---|
| Compute a small number from the id | A tree can hold any two of more than 2^32 ids, so some pair would share a number, and programs take that for a hard link. |
| Keep a table in each mount | The numbers would change at every resume. |
| Renumber the whole tree at a resume | Nothing stored says which trees have such files, so every mount would read more nodes to find out. From shard 256 on, old ids also lie among new ones. |

**A wrong judgement.** We first held that no fix was possible, since a file keeps its number through forks and resumes. That is so, and this fix gives it up once for each such file. We now judge that the smaller harm: git reads the file again, where before two files could pass for one.

**Cost.** Looking at such a file makes a new position, and two forks of an old position may number it differently. Other trees pay one comparison for each lookup.

**Test.** `test_the_first_releases_files_have_small_inode_numbers` in `scenarios/stores/test_old_releases.py`.
