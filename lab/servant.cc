#include "lab/servant.h"

namespace tidemark::lab {

Status Servant::start(std::vector<std::string> arguments, const Path& network) const {
  const Path log = layout.log_of(name);
  std::filesystem::remove(log);
  arguments.insert(arguments.begin(), sibling_program("tidemark-lab"));
  const auto process = Process::start({std::move(arguments), network}, log, layout.record_of(name));
  TRY(process);
  const auto ready = [&] { return read_file(log).starts_with("ready"); };
  TRY(poll_until(30s, 2ms, [&] { return ready() || process->wait_for_exit(0s); }));
  if (!ready()) return fail("the lab's {} did not start:{}", name, last_lines(log, 5));
  return {};
}

Status Servant::end(int signal) const {
  const auto running = process();
  return running ? end_processes({&*running, 1}, signal) : Status{};
}

void say_ready() {
  std::puts("ready");
  std::fflush(stdout);
}

sigset_t block_sigterm() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace tidemark::lab
