// One call to etcd ends before an everyday stall of its disks may, so a command asks a few times.
#pragma once

#include <functional>

#include "base/callback.h"
#include "base/result.h"

namespace tidemark::wire {

inline constexpr int kEtcdTries = 4;

// It goes on if the caller is destroyed, so `read` may refer to nothing but the etcd.
template <typename T>
void read_through_stall(std::function<void(Callback<Result<T>>)> read, Callback<Result<T>> done,
                        int tries = kEtcdTries) {
  read([read, done = std::move(done), tries](Result<T> value) mutable {
    if (value || tries == 1) return done(std::move(value));
    read_through_stall<T>(std::move(read), std::move(done), tries - 1);
  });
}

}  // namespace tidemark::wire
