// A disk with a volatile write cache, served through FUSE as one file for a loop device to use.
// It lies below the file system, so its faults reach a node whatever calls that makes.
#pragma once

#include "lab/delay_dial.h"

namespace tidemark::lab {

inline constexpr const char* kDevice = "device";  // The hidden command that runs it.

inline Path read_dial_beside(const Path& dial) { return dial.string() + "-of-reads"; }

// Mounts `image` on the file `mount_point`, and prints "ready". Each request takes as long as
// `dial` says, many at a time, and a read at least as long as the dial
// beside it. SIGTERM is a power cut: each sector that no flush has covered
// returns to older content or does not, and the process ends.
Status run_device(const Path& image, const Path& mount_point, const Path& dial);

}  // namespace tidemark::lab
