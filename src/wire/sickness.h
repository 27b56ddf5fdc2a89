// What a copy says of itself in its status, where a command acts on it.
#pragma once

namespace tidemark::wire {

inline constexpr const char* kDiskHangs = "its disk hangs";  // Longer than an everyday stall.
// Of a local copy that is not current, and needs only time.
inline constexpr const char* kCopyCatchesUp = "it is catching up";

}  // namespace tidemark::wire
