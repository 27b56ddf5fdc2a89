#include "fake/machine.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "fake/world.h"

namespace tidemark::fake {
namespace {

class TrueTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TrueTimeSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    fmt::print(stderr, "{:11.6f} {} {}: {}\n", to_seconds(scheduler_.now()), line.logger_name,
               spdlog::level::to_string_view(line.level), line.payload);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

}  // namespace

Machine::Machine(World& world, Process identity)
    : world_(world),
      identity_(std::move(identity)),
      clock_(world.scheduler_),
      disk_(world.random().next()),
      log_(identity_.machine) {
  const bool logs = std::getenv("TIDEMARK_SIM_LOG") != nullptr;
  log_.set_level(logs ? spdlog::level::trace : spdlog::level::off);
  if (logs) log_.sinks().push_back(std::make_shared<TrueTimeSink>(world.scheduler_));
  disk_.on_crash([this](Crash crash) { die(crash); });
  disk_.on_call([this](const std::string& path) {
    if (world_.scheduler_.running() != &run().process || run().loop.is_in_job()) return;
    paths_used_on_loop_.insert(path);
  });
  disk_.on_volume_writes([this](std::int64_t writes) {
    if (run().loop.is_in_job()) clock_.delay_job(writes * timing_.volume_write);
  });
  start();
}

void Machine::start() {
  runs_.push_back(std::make_unique<Run>(*this, world_.scheduler_));
  run().network = &world_.network().attach(run().process);
}

env::Env Machine::env() {
  return {clock_, run().loop, disk_, *run().network, etcd_of(site()), log_};
}

env::Etcd& Machine::etcd_of(const std::string& site) {
  std::unique_ptr<env::Etcd>& client = run().etcd[site];
  if (!client) client = world_.etcd(site).client(run().process);
  return *client;
}

void Machine::kill() {
  if (!is_running()) return;
  die(Crash::kKill);
  if (world_.scheduler_.running() != &run().process) bury();
}

void Machine::power_cut() {
  disk_.power_cut();
  die(Crash::kPowerCut);
  if (world_.scheduler_.running() != &run().process) bury();
}

// The process may be on the stack, even outside its own events: a test may be calling into it.
void Machine::die(Crash crash) {
  log_.info(crash == Crash::kKill ? "killed" : "lost power");
  awaits_burial_ |= std::exchange(run().process.alive, false);
  run().process.paused = false;
  world_.network().detach(run().process, crash == Crash::kPowerCut);
  if (crash == Crash::kPowerCut) clock_.reboot();
  if (!awaits_burial_) return;
  disk_.halt();
  world_.after(0ns, [this] { bury(); });
}

void Machine::bury() {
  if (!std::exchange(awaits_burial_, false)) return;
  if (on_death_) on_death_();
  world_.scheduler_.drop_events_of_the_dead();
  disk_.kill();
}

void Machine::restart() {
  CHECK(world_.scheduler_.running() != &run().process);
  kill();
  bury();
  log_.info("started");
  start();
}

void Machine::pause() {
  if (!is_running()) return;
  log_.info("paused");
  run().process.paused = true;
  world_.network().refresh();
}

void Machine::resume() {
  if (!std::exchange(run().process.paused, false)) return;
  log_.info("resumed");
  world_.scheduler_.wake(run().process);
  world_.network().refresh();
}

void Machine::starve(Nanos awake, Nanos period) {
  world_.scheduler_.cancel(next_turn_);
  period == Nanos{} ? resume() : take_turn(awake, period);
}

void Machine::take_turn(Nanos awake, Nanos period) {
  const bool wakes = is_paused();
  wakes ? resume() : pause();
  Scheduler& scheduler = world_.scheduler_;
  next_turn_ = scheduler.at(scheduler.now() + (wakes ? awake : period - awake), nullptr,
                            [=, this] { take_turn(awake, period); });
}

}  // namespace tidemark::fake
