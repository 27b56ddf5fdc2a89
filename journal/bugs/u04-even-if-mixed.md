# U4: `attach --even-if-mixed` served half a database

**Found by** a check of the promises on real processes, on 493d7fa, in 3 of 3 runs.

**How it showed.** A promoted node lost its disk in a carry-back's last step, and the old source was gone. The command attached the log and failed.
The data volume refused clients, and `restore` sent the operator to the lost site.

**Cause.** That volume was committed but not installed. `restore` will not finish it beside a rebuilt one, and a node attaches no volume that it holds.

**Fix.** The option first ends such a carry-back. A volume takes in what has crossed whole; one whose share is damaged or incomplete stays as it is.
`attach` changes nothing while any volume of the database is still held.

**Tests.** `CarryBack.AMixWithAVolumeThatIsCommittedButNotInstalledIsAttachedWhole`, and the two `AMixIsAttachedThough…`.

**Not chosen.** Dropping what waits. It may be the only copy of the old source's last writes, while what it replaces has been set aside.
