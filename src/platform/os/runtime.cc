#include "os/runtime.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "os/clock.h"
#include "os/cores.h"
#include "os/disk.h"
#include "os/gate.h"
#include "os/network.h"
#include "os/reactor.h"
#include "os/scheduling.h"

namespace tidemark::os {
namespace {

constexpr Nanos kTimerSlack = 1us;

void prepare_process() {
  // Both turn into errors of the call that met them.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  schedule_as_loop();
}

class SystemRuntime final : public Runtime {
 public:
  Status start(const config::Config& config, const std::string& identity, Introducer* introducer) {
    const auto found = config.nodes.find(identity);
    const config::Node node = found == config.nodes.end() ? config::Node{} : found->second;
    disk_ = Disk({.keeps_floor = found != config.nodes.end()});
    // No crystal is further off than this. On a real host the rest would be NTP's doing.
    constexpr double kWorstCrystalPpm = 125;
    const double drift = std::clamp(node.clock_drift_ppm, -kWorstCrystalPpm, kWorstCrystalPpm);
    auto clock = make_clock(node.clock_offset, drift, node.clock_drift_ppm - drift);
    TRY(clock);
    clock_ = std::move(*clock);
    reactor_ = Reactor::create(*clock_);
    if (found != config.nodes.end() && is_a_crowd(nodes_on_this_machine(config))) {
      reactor_->join_crowd(gauge_of_this_machine());
      keep_cores_together();
    }
    auto network =
        make_network(config, identity, *clock_, *reactor_, {}, introducer, &excuse_, &gate_);
    TRY(network);
    network_ = std::move(*network);
    return {};
  }

  env::Clock& clock() override { return *clock_; }
  env::Poller& loop() override { return *reactor_; }
  env::Disk& disk() override { return disk_; }
  env::Network& network() override { return *network_; }
  Gate& gate() override { return gate_; }
  void set_excuse(std::string excuse) override { excuse_ = std::move(excuse); }

  void on_signal(int number, Callback<> handler) override {
    reactor_->on_signal(number, std::move(handler));
  }
  void run() override { reactor_->run(); }
  void stop() override { reactor_->stop(); }

 private:
  Disk disk_;
  std::string excuse_;
  Gate gate_;
  std::unique_ptr<env::Clock> clock_;
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<env::Network> network_;
};

}  // namespace

Result<std::unique_ptr<Runtime>> Runtime::create(const config::Config& config,
                                                 const std::string& identity,
                                                 Introducer* introducer) {
  prepare_process();
  auto runtime = std::make_unique<SystemRuntime>();
  TRY(runtime->start(config, identity, introducer));
  return runtime;
}

}  // namespace tidemark::os
