# S9: the advice of `promote` shuts away the last copy.
# Takes about 45 s.
"""The promoted site is lost before the failback. The fenced site has the only copy.

`promote` there says to rejoin first. After that the copy must still be readable, or promotable.
"""
import os

from rig import BLOCK, FAULT, Lab, finish, give_up, until

with Lab() as lab:
    mail = os.urandom(BLOCK)
    lab.open("east", "db000.data").save(mail)
    lab.settle()
    if not lab.fail_over():
        give_up("the promotion failed")
    lab.lab("start", "east")
    until(lambda: lab.status("east")["state"] == "fenced", 20)
    if FAULT:
        lab.lab("wipe", "west")
    codes = []
    for words in (["promote"], ["rejoin", "--no-wait"], ["promote"]):
        said = lab.tidemark(words[0], "east", "--yes", *words[1:], check=False)
        print(said.stderr[:200], end="")
        codes.append(said.returncode)
        if words[0] == "rejoin":
            lab.has_replicated("east", 10)
        elif not said.returncode:
            break
    is_served = any(lab.read("east", name) == mail for name in ("db000.data", "db000.data@stale"))
finish(is_served, f"promote, rejoin and promote exited {codes}; the only copy "
       + ("is served" if is_served else "can be neither read nor promoted"))
