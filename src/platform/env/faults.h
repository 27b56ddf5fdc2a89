// What an errno from a disk says about trying again.
#pragma once

#include <cerrno>

#include "base/result.h"

namespace tidemark::env {

// Of space or of descriptors. It says nothing against what the disk holds, and may pass.
inline bool is_shortage(const Error& error) {
  return error.code == ENOSPC || error.code == EMFILE || error.code == ENFILE;
}

// What a device or a file system says of a place that it cannot read.
inline bool is_unreadable_place(const Error& error) {
  return error.code == EIO || error.code == EBADMSG || error.code == EUCLEAN ||
         error.code == ENODATA || error.code == EILSEQ;
}

}  // namespace tidemark::env
