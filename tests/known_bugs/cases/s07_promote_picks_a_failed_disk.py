# S7: `promote` gives shards to a node whose disk has failed.
# Takes about 60 s.
"""After a disaster, one standby node's disk fails every write. The other node holds the whole cut.

A promotion must come to serve every volume from the sound node, at the latest once the other is
stopped and named.
"""
import fcntl
import os
import struct
import time

from rig import BLOCK, FAULT, Lab, finish

SHUT_DOWN_EXT4, WITHOUT_FLUSH = 0x8004587D, 2
with Lab(power_cuts="west-0") as lab:
    mail = os.urandom(BLOCK)
    lab.open("east", "db000.data").save(mail)
    lab.settle()
    lab.lab("kill", "east")
    time.sleep(4)
    if FAULT:
        folder = os.open(lab.disk("west-0"), os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN_EXT4, struct.pack("I", WITHOUT_FLUSH))
        os.close(folder)
    else:
        lab.lab("kill", "west-0")
    codes = []
    for more in ("", "", "--without-node west-0 --without-standby"):
        said = lab.tidemark("promote", "west", "--yes", *more.split(), check=False)
        print(said.stderr.splitlines()[-1:])
        codes.append(said.returncode)
        if not said.returncode:
            break
        lab.lab("kill", "west-0")
    is_served = lab.read("west", "db000.data") == mail
finish(is_served, f"promote exited {codes}; a database with a sound copy "
       + ("serves" if is_served else "does not serve"))
