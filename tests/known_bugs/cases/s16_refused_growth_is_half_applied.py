# S16: a growth that `reload` refuses is half applied.
# Takes about 35 s.
"""An adopted block device is grown in the config, but nobody has enlarged the device.

`reload` refuses, so nothing may have changed: with the old file put back, the standby's nodes must
restart and be promotable.
"""
import re
import time

from rig import BIN, FAULT, Lab, finish, run


class DeviceLab(Lab):
    device = ""

    def lab(self, verb: str, *words: str) -> str:
        said = super().lab(verb, *words)
        if verb == "up":
            run("truncate", "--size", "256M", self.image)
            self.device = run("losetup", "--find", "--show", self.image).stdout.strip()
            (self.scratch / "device").symlink_to(self.device)
            self.config.write_text(self.config.read_text().replace(
                'name = "db000.data"\n',
                f'name = "db000.data"\npaths = {{ east-0 = "{self.scratch}/device" }}\n'))
        return said

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        if self.device:
            run("losetup", "--detach", self.device, check=False)


with DeviceLab() as lab:
    right = lab.config.read_text()
    lab.settle()
    if FAULT:
        lab.config.write_text(re.sub(r'(/device" }\nsize = )"[^"]*"', r'\1"512MiB"', right))
    dry = lab.tidemark("reload", "east", "--dry-run", check=False)
    real = lab.tidemark("reload", "east", check=False)
    lab.config.write_text(right)
    back = lab.tidemark("reload", "east", check=False)
    print(f"the dry run exits with {dry.returncode}, the reload with {real.returncode}, "
          f"and the way back with {back.returncode}")
    for node in ("west-0", "west-1"):
        lab.lab("stop", node)
        run(BIN / "tidemark-lab", "start", "--dir", lab.dir, node, check=False)
        time.sleep(2)
    is_promotable = lab.has_replicated(within=20)
finish(is_promotable, f"{int(is_promotable)} of 1 standbys can be promoted after a refused reload")
