"""An NBD client."""

import nbd


class Client(nbd.NBD):
    """As qemu does, it sends a write that is too long for the export as several requests."""

    def __init__(self, uri: str) -> None:
        super().__init__()
        self.connect_uri(uri)
        self._longest: int = self.get_block_size(nbd.SIZE_MAXIMUM) or 32 << 20

    def pwrite(self, buf: bytes, offset: int, flags: int = 0) -> None:
        for at in range(0, len(buf) or 1, self._longest):
            super().pwrite(buf[at:at + self._longest], offset + at, flags)
