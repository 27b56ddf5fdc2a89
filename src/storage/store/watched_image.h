// The image as the applier's worker sees it. Each read counts as work that has got done, so that a
// long job on a slow device does not pass for one that hangs.
#pragma once

#include "store/volumes.h"

namespace tidemark::store {

std::shared_ptr<Image> watched(std::shared_ptr<Image> image, std::shared_ptr<Volumes> volumes);

}  // namespace tidemark::store
