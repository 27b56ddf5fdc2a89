// What the kernel knows of a file or a block device that lasts; see env::File::identity().
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace tidemark::os {

// `path` only serves the error.
Result<std::string> identity_of_file(int descriptor, const std::string& path);
// `folder` is the device's in sysfs.
Result<std::string> identity_of_device(const std::filesystem::path& folder);
// See env/attachment.h. Empty if the kernel does not count attachments.
std::string attachment_of_device(const std::filesystem::path& folder);

}  // namespace tidemark::os
