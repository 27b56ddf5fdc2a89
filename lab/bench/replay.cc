// replay: what real engines wrote, through a lab. The defaults are one host's share of the peak.
#include "bench/player.h"
#include "bench/scenario.h"
#include "config/quantity.h"
#include "workload/histogram.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

constexpr Nanos kReadingGap = 200ms;

class Replay {
 public:
  Replay(Rig& rig, const Setup& setup) : rig_(rig), setup_(setup) {}
  Replay(const Replay&) = delete;
  ~Replay() { stop_ = true; }

  Status start(const std::vector<std::string>& paths, double bytes_per_second) {
    const auto exports = rig_.exports();
    TRY(exports);
    const auto each = bytes_per_second / static_cast<double>(paths.size());
    for (const std::string& path : paths) {
      auto trace = Trace::open(path);
      TRY(trace);
      Player& player = players_.emplace_back(std::move(*trace), players_.size());
      playing_.push_back(std::async(std::launch::async, [=, this, &player] {
        Status played = player.play(*exports, each, stop_);
        stop_ = true;
        return played;
      }));
    }
    return {};
  }

  // From when every trace has warmed up, until the first one ends and the standby has it all.
  Result<Figures> measure() {
    while (!stop_ && !std::ranges::all_of(players_, &Player::is_measured)) {
      std::this_thread::sleep_for(10ms);
    }
    const double written_before = written_bytes();
    const auto first = rig_.read();
    TRY(first);
    workload::Histogram lags;
    Result<Reading> last = first;
    for (; !stop_; std::this_thread::sleep_for(kReadingGap)) {
      TRY(last = rig_.read());
      if (last->lag_seconds) lags.record(Nanos(std::llround(*last->lag_seconds * 1e9)));
    }
    for (auto& playing : playing_) TRY(playing.get());
    const double written = written_bytes() - written_before;
    const double seconds = to_seconds(workload::boot_time() - first->at);
    TRY(rig_.wait_for_standby(10min));
    TRY(last = rig_.read());
    return Figures{{"written_bytes", written},
                   {"written_bytes_per_second", ratio(written, seconds)},
                   {"lag", figures_of(lags.summary())},
                   {"link", link_between(*first, *last, setup_.link_bytes_per_second())},
                   {"usage", usage_between(*first, *last)}};
  }

  Result<Figures> fail_over() {
    TRY(rig_.promote());
    const auto exports = rig_.exports();
    TRY(exports);
    std::uint64_t verified = 0;
    for (Player& player : players_) {
      const auto bytes = player.verify(*exports);
      TRY(bytes);
      verified += *bytes;
    }
    return Figures{{"verdict", "passed"}, {"verified_bytes", verified}};
  }

 private:
  double written_bytes() const {
    double sum = 0;
    for (const Player& player : players_) sum += player.written_bytes();
    return sum;
  }

  Rig& rig_;
  const Setup& setup_;
  std::atomic<bool> stop_;
  std::deque<Player> players_;
  std::vector<std::future<Status>> playing_;
};

}  // namespace

void add_replay(CLI::App& bench) {
  const auto rate = std::make_shared<std::string>("6.7MB/s");
  const auto traces = std::make_shared<std::vector<std::string>>();
  const auto run = [=](Setup setup) -> Result<Figures> {
    const auto bytes_per_second = config::parse_rate(*rate);
    TRY(bytes_per_second);
    setup.lab.databases = traces->size();
    return Rig::with(setup, [&](Rig& rig) -> Result<Figures> {
      Replay replay(rig, setup);
      TRY(replay.start(*traces, static_cast<double>(*bytes_per_second)));
      auto figures = replay.measure();
      TRY(figures);
      const auto image = replay.fail_over();
      TRY(image);
      (*figures)["image"] = *image;
      return figures;
    });
  };
  const Setup defaults{.lab = {.hosts = 1, .volume_size = fmt::format("{}B", Trace::kVolumeBytes)},
                       .databases_per_host = 1};
  CLI::App& command =
      add_scenario(bench, "replay", "Traces of real engines, then a failover", defaults, run);
  command.add_option("traces", *traces, "Each is one database")->required();
  command.add_option("--rate", *rate, "Of all the databases together")->capture_default_str();
}

}  // namespace tidemark::bench
