// The files that an operator would write for a real group: its config and its certificates.
#pragma once

#include "lab/layout.h"
#include "lab/options.h"

namespace tidemark::lab {

// Fails if `tidemark` would refuse the result.
Status write_config(const Layout& layout, const Options& options);
Status write_certificates(const Layout& layout);

}  // namespace tidemark::lab
