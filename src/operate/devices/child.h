// Another program, which may take any time. Whatever can wait for a device runs as one: it is the
// mapper that must end that wait, and a thread in it would keep the process from exiting.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::devices {

using Time = std::chrono::steady_clock::time_point;
inline Time now() { return std::chrono::steady_clock::now(); }

class Child {
 public:
  enum class Voice { kHeard, kSilent };  // Heard: on this process's standard error.

  static Result<Child> run(std::vector<std::string> words, Voice voice = Voice::kSilent);
  // Waits for it, and gives its standard output. Fails unless it exits with zero.
  static Result<std::string> output_of(std::vector<std::string> words);

  static void reap();  // Those that have ended since they were destroyed.

  Child() = default;  // One that has ended.
  Child(Child&& other) noexcept : id_(std::exchange(other.id_, 0)) {}
  Child& operator=(Child other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~Child();  // It runs on.

  bool is_running();
  void wait_for(Nanos patience);

 private:
  explicit Child(pid_t id) : id_(id) {}

  pid_t id_ = 0;
};

}  // namespace tidemark::devices
