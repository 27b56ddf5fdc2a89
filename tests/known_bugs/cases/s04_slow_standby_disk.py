# S4: one standby node with a slow disk holds the recovery point back.
# Takes about 100 s.
"""One standby node's disk slows to 2.5 MB/s, under a load of about 4.6 MB/s.

Right: the sound copy carries the group, as it does when that node is dead: lag under 30 s.
Needs nbdkit and nbdfuse, which make the slow disk.
"""
import subprocess

from field_rig import Lab, attempt, finish, run, until, worst_lag, writers, wrong_after_failover

with Lab("--volume-size 128MiB") as lab:
    backing, folder, socket, rate = (lab.scratch / name for name in ("img", "fuse", "sock", "rate"))
    run("truncate", "--size=1G", backing)
    folder.mkdir()
    rate.write_text("10G\n")
    server = subprocess.Popen(["nbdkit", "-f", "-U", str(socket), "--filter=rate", "file",
                               str(backing), "rate=10G", f"rate-file={rate}"])
    lab.disks.callback(server.wait)
    lab.disks.callback(server.terminate)
    until(socket.exists, 5)
    fuse = subprocess.Popen(["nbdfuse", str(folder / "disk"), "--unix", str(socket)])
    lab.disks.callback(fuse.wait)
    lab.disks.callback(attempt, "umount", "--lazy", folder)
    until((folder / "disk").exists, 5)
    lab.own_disk("west-0", folder / "disk")
    lab.callback(rate.write_text, "10G\n")
    lab.start()
    load = writers(lab, size=32768)
    print(f"lag with sound disks: {worst_lag(lab, 5):.2f} s")
    rate.write_text("20M\n")  # Bits a second.
    lags = [round(worst_lag(lab, 10), 1) for _ in range(8)]
    named = any("west-0" in line for line in lab.complaints())
    print("lag every 10 s:", lags)
    print(lab.order("status", "west")[1])
    lab.do("kill", "west-0")
    print("caught up once the slow node was killed:", lab.settle(25), f"(lag {lab.lag():.2f} s)")
    wrong = wrong_after_failover(lab, load)
    wait = max(writer.longest for writer in load)
    finish(max(lags) < 30 and wait < 2 and not wrong,
           f"{wrong} wrong sectors; longest write {wait:.2f} s; node named: {named}; "
           f"worst lag {max(lags)} s")
