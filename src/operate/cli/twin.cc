#include "cli/twin.h"

#include "config/address.h"
#include "os/await.h"
#include "os/disk.h"
#include "status/survey.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kPatience = 1s;
constexpr const char* kFormerSelf = "its former address";  // No node can have this name.

// A paused node does not answer, but its machine takes the call.
Result<bool> runs_at(config::Config config, const config::Node& former) {
  config.nodes = {{kFormerSelf, former}};  // Under its own name, this process would listen there.
  const auto runtime = os::Runtime::create(config, former.name);
  TRY(runtime);
  std::unique_ptr<env::Channel> channel;
  std::unique_ptr<env::Timer> timer;
  return os::await<bool>(**runtime, [&](auto done) {
    channel = (*runtime)->network().connect(
        kFormerSelf, status::kService, {.waits_its_turn = true},
        {[done](const env::Message&) { done(true); }, [done](const Error&) { done(false); }});
    channel->send(wire::pack(admin::proto::Request{}));
    timer = (*runtime)->loop().timer([&, done] { done(channel->is_taken()); });
    timer->set(kPatience);
  });
}

}  // namespace

Status check_no_twin(const group::Seat& seat) {
  os::Disk disk;
  // Whatever is wrong with the stored config is for its keeper to report.
  const auto stored = group::load_edition(disk, seat.self().data_dir);
  if (!stored) return {};
  const auto held = group::open_edition(*stored, seat.read);
  if (!held || !held->config.nodes.contains(seat.node)) return {};
  const config::Node& former = held->config.nodes.at(seat.node);
  if (former.address == seat.self().address) return {};
  const auto runs = runs_at(seat.config, former);
  TRY(runs);
  if (!*runs) return {};
  return fail("node {} still runs at {}, where the group knows it: a copy of it must not start",
              seat.node, config::format_address(former.address));
}

}  // namespace tidemark::cli
