// One key of etcd that holds a message of type T, and what this process knows of it. T has a
// `format`. Reads are never stale. One call at a time; destroying it drops the callback.
#pragma once

#include <string>

#include "env/etcd.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::wire {

enum class Swap {
  kDone,
  kMoved,    // Somebody else wrote first, and value() is now theirs.
  kInDoubt,  // It may have happened, or may yet: from the old revision, and from no later one.
};

// An absent key gives an empty message.
template <typename T>
Result<T> parse_value(const std::string& key, const env::Entry& entry, std::uint32_t format) {
  if (entry.value.empty()) return T{};
  T value = unpack<T>(entry.value).value_or(T{});
  TRY(check_stored_format("etcd's " + key, value.format(), format));
  return value;
}

template <typename T>
class Register {
 public:
  // Gives the next value, or none if the present one will do.
  using Edit = std::function<Result<std::optional<T>>(const T&)>;

  Register(env::Etcd& etcd, std::string key, std::uint32_t format)
      : etcd_(etcd), key_(std::move(key)), format_(format) {}

  // False at first and after each failure, until a read succeeds. The next two keep their values.
  bool is_known() const { return is_known_; }
  const T& value() const { return value_; }
  const env::Entry& entry() const { return entry_; }
  const std::string& problem() const { return problem_; }  // Of the last call, if it failed.

  // In place of a read, if the caller has made one.
  Status take(Result<env::Entry> entry) {
    if (!entry) return forget(entry.error());
    auto value = parse_value<T>(key_, *entry, format_);
    if (!value) return forget(value.error());
    know(std::move(*value), std::move(*entry));
    return {};
  }

  void read(Callback<Status> done) {
    etcd_.get_latest(key_, lifetime_.guard([this, done = std::move(done)](auto entry) mutable {
      done(take(std::move(entry)));
    }));
  }

  // Replaces the value that it last knew.
  void swap(T next, Callback<Swap> done) {
    next.set_format(format_);
    swap_in_its_format(std::move(next), std::move(done));
  }
  // For a key that earlier releases must still be able to read.
  void swap_in_its_format(T next, Callback<Swap> done) {
    Bytes bytes = next.SerializeAsString();
    auto conclude = [this, next, bytes, done = std::move(done)](const auto& swapped) mutable {
      if (!swapped) {
        std::ignore = forget(swapped.error());
        return done(Swap::kInDoubt);
      }
      if (*swapped) {
        know(std::move(next), {std::move(bytes), **swapped});
        return done(Swap::kDone);
      }
      read([done = std::move(done)](const Status& seen) mutable {
        done(seen ? Swap::kMoved : Swap::kInDoubt);
      });
    };
    etcd_.compare_and_swap(key_, entry_.revision, std::move(bytes),
                           lifetime_.guard(std::move(conclude)));
  }

  // Reads, edits and swaps, and begins again a few times if the key moves or etcd fails. So `edit`
  // may be given its own result.
  void change(Edit edit, Callback<Status> done, int tries = 3) {
    if (tries == 0) {
      return done(is_known_ ? fail("etcd's {} keeps changing", key_) : fail("{}", problem_));
    }
    read([this, edit = std::move(edit), done = std::move(done), tries](const Status& seen) mutable {
      if (!seen) return change(std::move(edit), std::move(done), tries - 1);
      auto next = edit(value_);
      if (!next) return done(std::unexpected(next.error()));
      if (!*next) return done({});
      swap(std::move(**next), [this, edit, done = std::move(done), tries](Swap outcome) mutable {
        outcome == Swap::kDone ? done({}) : change(std::move(edit), std::move(done), tries - 1);
      });
    });
  }

 private:
  void know(T value, env::Entry entry) {
    value_ = std::move(value);
    entry_ = std::move(entry);
    is_known_ = true;
    problem_.clear();
  }
  Status forget(const Error& error) {
    is_known_ = false;
    problem_ = error.message;
    return std::unexpected(error);
  }

  env::Etcd& etcd_;
  std::string key_;
  std::uint32_t format_;
  T value_;
  env::Entry entry_;
  bool is_known_ = false;
  std::string problem_;
  Lifetime lifetime_;
};

// Register::change(), for a caller that keeps no register. It goes on if the caller is destroyed.
template <typename T>
void change_key(env::Etcd& etcd, std::string key, std::uint32_t format,
                typename Register<T>::Edit edit, Callback<Status> done) {
  auto kept = std::make_shared<Register<T>>(etcd, std::move(key), format);
  kept->change(std::move(edit), [kept, done = std::move(done)](Status changed) mutable {
    done(std::move(changed));
  });
}

}  // namespace tidemark::wire
