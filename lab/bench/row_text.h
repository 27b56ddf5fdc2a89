// The report of `bench host` or `bench peak` in a few lines.
#pragma once

#include "bench/figures.h"

namespace tidemark::bench {

std::string conditions_text(const Figures& method);  // The disk and the cores.
std::string row_text(const Figures& report);

}  // namespace tidemark::bench
