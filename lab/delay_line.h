// Stands in for netem: carries packets between the TUN devices "wan" of two network namespaces,
// late and in order. The senders' tbf bounds what it holds, to the rate times the delay.
#pragma once

#include "lab/link.h"

namespace tidemark::lab {

// Prints "ready" once it carries packets. Returns only if it cannot start.
Status run_delay_line(const Path& one_namespace, const Path& other_namespace,
                      const Passage& passage);

}  // namespace tidemark::lab
