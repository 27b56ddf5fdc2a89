# Growing a device destroyed its short last block in every copy

**Found** by a tester, with no fault. A volume of 8,000,000 bytes on devices was grown into space that held old bytes.
Its last answered sectors then gave `EIO` in both sites.

**Cause.** A short block's checksum takes its rest for zeroes. Once the size had risen, the old bytes were read with it, so
the block was bad, and the growth's own zeroing put a mark over it. Each copy did the same.

**Fix.** The rest of that block is zeroed and synced before the size rises, at a reload and at a start.

**Test.** `ReadErrors.WhatADeviceGainsDoesNotSpoilAShortLastBlock`.

**Cost.** One read, and perhaps a write, at a growth.
