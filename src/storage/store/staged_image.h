// An image as it will be once a layer of staging has drained into it.
#pragma once

#include "store/staging.h"

namespace tidemark::store {

// `layers`, oldest first, over `below`. That itself if there are none. Null stands for zeroes, and
// such an image is only for reading.
std::shared_ptr<Image> staged_over(std::shared_ptr<Image> below, const Stagings& layers);

}  // namespace tidemark::store
