#include "bench/running_load.h"

#include <filesystem>

namespace tidemark::bench {

Status check_answers(const workload::LoadReport& load) {
  if (load.errors + load.wrong_reads == 0) return {};
  return fail("{} requests failed and {} reads were wrong: {}", load.errors, load.wrong_reads,
              load.first_error);
}

Status RunningLoad::start(workload::LoadOptions options) {
  if (std::filesystem::exists(options.record)) options.after = options.record;
  stop_ = false;
  options.stop = &stop_;
  const auto started = std::make_shared<std::atomic<bool>>();
  options.on_started = [started] { *started = true; };
  report_ = std::async(std::launch::async, workload::run_load, std::move(options));
  while (!*started) {  // Only a load that could not start ends by itself.
    if (report_.wait_for(1ms) == std::future_status::ready) {
      return fail("{}", report_.get().error().message);
    }
  }
  return {};
}

Result<workload::LoadReport> RunningLoad::end() {
  stop_ = true;
  auto load = report_.get();
  TRY(load);
  TRY(check_answers(*load));
  return load;
}

}  // namespace tidemark::bench
