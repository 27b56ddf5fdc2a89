// Going back by using a layer up, so that the space it frees holds what is set aside. Blocks.
#pragma once

#include <functional>

#include "undo/layer.h"

namespace tidemark::undo {

inline constexpr std::uint64_t kLeastRoomToUnwind = 2 * kMiB;  // An entry, and the least step.

// Sees, durably, what is about to be overwritten. It may see an extent more than once.
using SetAside = std::function<Status(store::Image&, std::span<const Extent>)>;

// Gives the volumes that count the layer's content, and leaves the layer empty. What is left of it
// after a failure or a crash finishes the job. It takes about `step_bytes` of space meanwhile.
Status unwind(Layer& layer, const std::function<bool(VolumeId)>& counts, store::Image& image,
              const SetAside& set_aside, std::uint64_t step_bytes);

}  // namespace tidemark::undo
