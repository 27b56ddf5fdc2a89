# The layout of the tree

110,000 lines stood in 30 flat folders. Three classes were called `Keeper`, and names such as `Bequest` and `Vigil` told a newcomer nothing.
One commit regrouped them with [a script](../../experiments/layout/regroup.py), whose tables give each old name's new one.
Older entries of this journal use the old words in their prose.

| Option | Verdict |
|---|---|
| Six groups, with a folder's parent as its include path | Chosen. No `#include` names a group, so a folder can change its group freely. |
| The split folders keep one namespace | A smaller change, but `history::` would then span three folders. Each folder has its own. |
| The protobuf packages are split too | Not done. `history.proto`, `admin.proto` and `mirror.proto` each describe one service, and lie in the lowest folder that uses them. |

The script qualifies types and constants. It leaves free functions to the compiler's errors, since members share many of their names.
The `CMakeLists.txt` files were edited apart. No string changed, so services such as `mend/SHARD` and the file `witness` keep their names.

The whole logs of five seeds were the same before and after: 7, 42, 3 with moves, 5 with rollback, and 9 with a disaster.
At first the script raised every `parents[1]` in a moved test, also where that meant the folder of a shard. That broke some 25 tests, which only a run showed.
