# A refused `promote --image before-rejoin` shut away the only image, if a fenced node ran 0.1.0

**Found by** the tester `operator`, on f0cbeae, in 2 of 2 runs.

**How it showed.** The promoted site was lost. The command made the fenced site a standby, and then found no image. No command served a database again.

**Cause.** It took any fenced copy for one that keeps its image through a rejoin. Those of 0.1.0 do not. By reading, `rejoin` promised the same of them.

**Fix.** Both commands refuse, before they change anything, while a node of the fenced site answers with an older version.

**Test.** `test_a_fenced_site_keeps_its_image_until_its_last_node_is_upgraded` failed without the fix.

**Cost.** The fenced site must be upgraded first. A node of 0.1.0 that is away meanwhile cannot be asked: upgrade it before it starts again.
