// The site's etcd, as a store of keys. Loop thread only. Keys are relative to the
// group's prefix. Every call ends within about two seconds, so guard callbacks with a Lifetime.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/callback.h"
#include "base/result.h"
#include "base/units.h"

namespace tidemark::env {

// The revision at which a key last changed. Zero for a key that does not exist.
enum class Revision : std::int64_t {};

struct Entry {
  Bytes value;
  Revision revision{};
};

class Etcd {
 public:
  virtual ~Etcd() = default;
  // Some versions of etcd give a stale answer to a plain read after a member has paused.
  virtual void get(const std::string& key, Callback<Result<Entry>> done) = 0;
  // Never stale: it goes through etcd's log, and so costs as much as a write.
  virtual void get_latest(const std::string& key, Callback<Result<Entry>> done) = 0;
  // Every key that starts with `prefix`, in one plain read.
  virtual void get_prefix(const std::string& prefix,
                          Callback<Result<std::map<std::string, Entry>>> done) = 0;
  // Writes `value` if the key is still at `expected`. Gives the new revision, or none if the key
  // had moved. After an error the write may have happened, or may still happen.
  virtual void compare_and_swap(const std::string& key, Revision expected, Bytes value,
                                Callback<Result<std::optional<Revision>>> done) = 0;
  // The wall clock of the site's member of that index, rounded down to a second.
  virtual void read_clock(std::size_t /*member*/, Callback<Result<Nanos>> done) {
    done(fail("this etcd does not tell the time"));
  }
  virtual std::size_t count_members() const = 0;
  // A name for that member's process, which no other run of any member has. It answers only while
  // it is in touch with a majority.
  virtual void read_run(std::size_t member, Callback<Result<Bytes>> done) = 0;
};

}  // namespace tidemark::env
