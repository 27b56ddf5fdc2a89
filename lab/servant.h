// A process of the lab's own, such as the delay line: a hidden command of `tidemark-lab`.
#pragma once

#include <csignal>

#include "lab/layout.h"
#include "lab/process.h"

namespace tidemark::lab {

struct Servant {
  const Layout& layout;
  std::string name;  // Of its log and its record.

  // Returns once it has called say_ready().
  Status start(std::vector<std::string> arguments, const Path& network = {}) const;
  std::optional<Process> process() const { return Process::find(layout.record_of(name)); }
  Status end(int signal) const;
};

// For the servant itself.
void say_ready();
sigset_t block_sigterm();  // In this thread and those that it starts, so that one can wait for it.

}  // namespace tidemark::lab
