// A whole image that a standby site can give in place of its committed cut: that of copies which
// fell behind together, or the one from before a rejoin. No I/O.
#pragma once

#include <optional>

#include "status/survey.h"

namespace tidemark::status {

// The newest image that some copy of every member holds, among copies without the committed cut.
std::optional<wire::CutName> older_image(const config::Config& config, const Answers& answers);

// The value of `promote --image` that takes it.
inline std::string option_for(const wire::CutName& image) {
  return image.number() == 0 ? "before-rejoin" : "whole";
}

// The answers as if `image` were the committed cut, with its own lag.
Answers as_of(const config::Config& config, Answers answers, const wire::CutName& image);

}  // namespace tidemark::status
