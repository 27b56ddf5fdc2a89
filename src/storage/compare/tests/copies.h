// A copy for tests, whose digests say nothing, so that all of it is read.
#pragma once

#include "compare/answerer.h"

namespace tidemark::compare {

// Of one volume. `content` must outlive it.
inline Copy copy_of_bytes(const Bytes& content) {
  return {[](Pages pages, Callback<Result<Pages>> done) { done(std::move(pages)); },
          [&content](const Extent& extent, Callback<Result<Bytes>> done) {
            done(content.substr(extent.offset, extent.length));
          }};
}

}  // namespace tidemark::compare
