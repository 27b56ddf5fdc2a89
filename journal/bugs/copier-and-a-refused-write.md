# An added volume's copy left out the range of a refused write

**How it showed.** By reading `source::Copier`. It leaves alone what a client is writing, since that write reaches the journal anyway.

**Cause.** A large write can still be refused after that, for [data like a mark](w40-data-like-a-mark.md). Nobody then sent the range, and the standby lacked it.

**Fix.** The copy goes back to a refused write.

**Test.** `Copier.CopiesWhatItLeftToAWriteThatWasThenRefused`.
