// Measures timers, workers and channels. Start one process with --serve, and then one without.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>

#include "os/runtime.h"
#include "pki/issue.h"

namespace tidemark::os {
namespace {

constexpr Nanos kWarmUp = 2s;
constexpr Nanos kSpan = 2s;
constexpr std::uint64_t kWindowBytes = 32 * kMiB;

void print_spread(std::string_view title, std::vector<Nanos> samples) {
  if (samples.empty()) return;
  std::ranges::sort(samples);
  auto at = [&](std::size_t percent) { return samples[samples.size() * percent / 100] / 1us; };
  fmt::print("{}: p50 {} us, p99 {} us\n", title, at(50), at(99));
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Answers each message with the processor time that the server has used.
void serve(Runtime& runtime) {
  std::unique_ptr<env::Channel> channel;
  runtime.network().listen("bench", [&](std::unique_ptr<env::Channel> accepted) {
    channel = std::move(accepted);
    channel->set_events(
        {[&](const env::Message&) { channel->send({fmt::to_string(cpu_seconds())}); }});
  });
  runtime.run();
}

class Driver {
 public:
  explicit Driver(Runtime& runtime) : runtime_(runtime) {}

  void measure_timers() { print_spread("timer lateness", run_for(kSpan)); }

  void measure_worker() {
    const auto worker = runtime_.loop().worker("bench", env::Priority::kUrgent);
    std::function<void()> next = [&] { worker->run([] {}, [&] { lap(next); }); };
    measure_laps("worker round trip", next);
  }

  void measure_round_trip() {
    std::function<void()> next;
    const auto channel = connect({}, [&](const env::Message&) { lap(next); });
    next = [&] { channel->send({"ping"}); };
    measure_laps("message round trip", next);
  }

  void measure_throughput(std::uint64_t message_bytes) {
    std::uint64_t delivered = 0;
    double server_cpu = 0;
    std::unique_ptr<env::Channel> channel;
    auto send = [&] { channel->send({"bulk", Bytes(message_bytes, 'x')}); };
    channel = connect({.bulk = true}, [&](const env::Message& reply) {
      delivered += message_bytes;
      server_cpu = std::stod(reply.head);
      send();
    });
    for (std::uint64_t sent = 0; sent < kWindowBytes; sent += message_bytes) send();
    run_for(kWarmUp);
    delivered = 0;
    const double own_start = cpu_seconds();
    const double server_start = server_cpu;
    auto lateness = run_for(kSpan);
    const double megabytes = static_cast<double>(delivered) / 1e6;
    fmt::print("{} KiB messages: {:.0f} MB/s; a core sends {:.0f} MB/s, receives {:.0f} MB/s\n",
               message_bytes / kKiB, megabytes / to_seconds(kSpan),
               megabytes / (cpu_seconds() - own_start), megabytes / (server_cpu - server_start));
    print_spread("  the sender's timer lateness", std::move(lateness));
  }

 private:
  Nanos now() { return runtime_.clock().steady(); }

  std::unique_ptr<env::Channel> connect(env::ChannelOptions options, Callback<env::Message> reply) {
    auto on_close = [](const Error& error) { throw std::runtime_error(error.message); };
    return runtime_.network().connect("server", "bench", options, {std::move(reply), on_close});
  }

  // Gives the lateness of a 1 ms timer meanwhile.
  std::vector<Nanos> run_for(Nanos span) {
    std::vector<Nanos> lateness;
    Nanos due = now();
    std::unique_ptr<env::Timer> timer;
    timer = runtime_.loop().timer([&, end = due + span] {
      lateness.push_back(now() - due);
      if (due >= end) return runtime_.stop();
      due = now() + 1ms;
      timer->set(1ms);
    });
    timer->set(0ns);
    runtime_.run();
    return lateness;
  }

  void lap(const std::function<void()>& next) {
    laps_.push_back(now() - lap_start_);
    lap_start_ = now();
    next();
  }

  void measure_laps(std::string_view title, const std::function<void()>& next) {
    lap_start_ = now();
    next();
    run_for(kSpan);
    print_spread(title, std::exchange(laps_, {}));
  }

  Runtime& runtime_;
  Nanos lap_start_{};
  std::vector<Nanos> laps_;
};

Status run(const config::Config& config, bool is_server) {
  const std::string identity = is_server ? "server" : "driver";
  TRY(pki::make_authority(config.tls_dir, config.group));
  TRY(pki::issue(config.tls_dir, {config.group, identity}));
  const auto runtime = Runtime::create(config, identity);
  TRY(runtime);
  if (is_server) {
    serve(**runtime);
    return {};
  }
  Driver driver(**runtime);
  driver.measure_timers();
  driver.measure_worker();
  driver.measure_round_trip();
  for (const std::uint64_t bytes : {20 * kKiB, 512 * kKiB}) driver.measure_throughput(bytes);
  return {};
}

}  // namespace
}  // namespace tidemark::os

int main(int argc, char** argv) try {
  tidemark::config::Config config{.group = "bench"};
  config.nodes["server"].name = "server";
  auto& address = config.nodes["server"].address;
  bool is_server = false;
  CLI::App app;
  app.add_option("tls_dir", config.tls_dir, "A scratch folder that both processes see")->required();
  app.add_option("host", address.host, "The server's address")->required();
  app.add_option("port", address.port, "The server's port")->required();
  app.add_flag("--serve", is_server, "Be the server, until killed");
  CLI11_PARSE(app, argc, argv);
  if (const auto ran = tidemark::os::run(config, is_server); !ran)
    throw std::runtime_error(ran.error().message);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
