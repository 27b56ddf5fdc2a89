// File::identity() of a device with no serial number may name its attachment. That tells it from
// any other device, but only until it is detached or the machine restarts.
#pragma once

#include <string_view>

namespace tidemark::env {

inline constexpr std::string_view kAttachmentPrefix = "attachment ";

}  // namespace tidemark::env
