# JSON and exit codes

**Problem.** Five commands had `--json`, each in its own way. None said in it why it had failed, and a plan that lacked only `--yes`
could be told from a failure only by its words. Even the lab read them.

| Option | Why, or why not |
|---|---|
| Give each command a printer, for text or JSON | Every print must be converted, and one that is forgotten spoils the document. |
| Make the text from the JSON | Plans and progress are printed while a command runs, and a document comes at its end. |
| One envelope around every result | It changes `status` and `exports`, which are released. |
| **With `--json`, point the standard output at the standard error, and keep the real one for the report** | Chosen. No prose can get in, and a new command has the flag, `outcome` and `error` with no code. |

`outcome` and the exit code come from one enum. `needs-yes` exits with 1 as it always did, since 0 would let a script go on as if it were done.
Listings stay arrays, as `exports` was released as one; so one that is incomplete says so only by its exit code.

`reload --dry-run` exits with 2 if the file would change anything, as `verify` does for a difference. The released manual named no exit code for it,
but a script may chain it before `reload`, so the changelog has a step. A flag to ask for that code was the other way: it breaks nobody, and leaves the default
of no use to a tool that must know whether it has work.
