#include "simulator/console.h"

#include "status/orders.h"
#include "wire/record.h"

namespace tidemark::simulator {
namespace {
constexpr fake::Delay kStatusInterval{10ms, 400ms};
constexpr Nanos kPatience = 300ms;

// A site that has lost etcd and its disks numbers its cuts again. A watch then begins afresh too.
bool is_forgotten(const status::Answers& answers) {
  wire::SiteRecord present;
  for (const auto& [name, node] : answers.nodes) wire::raise(present, node.record());
  return answers.silent.empty() && present.epoch().number() == answers.highest.epoch().number() &&
         present.committed().number() < answers.highest.committed().number();
}

}  // namespace

Console::Console(Hosts& hosts, Oracle& oracle, const std::string& site)
    : hosts_(hosts),
      oracle_(oracle),
      machine_(hosts.world().add_operator(site + "-operator", site)) {
  hosts.world().after(0ns, [this] { ask(); });
}

void Console::ask() {
  fake::World& world = hosts_.world();
  if (auto nodes = hosts_.config().nodes_of(machine_.site()); nodes != surveyed_) {
    surveyed_ = std::move(nodes);
    survey_.emplace(env(), hosts_.config(), machine_.site(), 0ns);
  }
  survey_->ask({}, kPatience, [this, &world, asked_at = world.now()](status::Answers answers) {
    answers_ = std::move(answers);
    asked_at_ = asked_at;
    if (is_forgotten(answers_)) surveyed_.clear();
    status_ = status::summarize(hosts_.config(), machine_.site(), answers_);
    oracle_.check_status(status_, asked_at);
    env().log.debug("{} {} in epoch {}, cut {}{}", wire::to_string(status_.role),
                    status::to_string(status_.state), status_.epoch.number(), status_.committed_cut,
                    status_.is_promotable ? ", promotable" : "");
    world.after(world.random().draw(kStatusInterval), [this] { ask(); });
  });
}

void Console::interrupt() {
  promotion_.reset();
  rejoin_.reset();
  switchover_.reset();
}

void Console::begin(std::string_view command) {
  env().log.info("runs {}", command);
  interrupt();
  outcome_ = fail("{} was interrupted", command);
}

void Console::finish(Status outcome) {
  env().log.info("{}", outcome ? "done" : outcome.error().message);
  outcome_ = std::move(outcome);
  interrupt();
}

void Console::begin_rejoin() {
  begin("rejoin");
  const config::Config& config = hosts_.config();
  rejoin_ =
      std::make_unique<status::Survey>(env(), config.nodes_of(machine_.site()),
                                       wire::record_entering(oracle_.epoch(), machine_.site()));
  status::order_rejoin(*rejoin_, config, machine_.site(), oracle_.epoch().number(),
                       [this](const Result<status::SiteStatus>& status) {
                         finish(status ? Status{} : std::unexpected(status.error()));
                       });
}

void Console::begin_switchover(bool cancels) {
  begin(cancels ? "switchover --cancel" : "switchover");
  held_config_ = hosts_.held_config(machine_.site());
  switchover_ = std::make_unique<admin::Switchover>(
      env(), held_config_, machine_.site(), "the simulator",
      admin::Switchover::Events{[this](const std::string& step) { env().log.info("{}", step); },
                                [this](Status outcome) { finish(std::move(outcome)); }});
  cancels ? switchover_->cancel() : switchover_->run();
}

void Console::begin_promotion(bool without_etcd, const std::set<std::string>& without_nodes,
                              admin::Image image) {
  // Asked to choose, the operator takes the whole image.
  const bool must_choose = !outcome_ && outcome_.error().code == admin::kChoiceNeeded;
  if (must_choose && image == admin::Image::kCommitted) image = admin::Image::kWhole;
  begin(without_etcd ? "promote --without-etcd" : "promote");
  auto confirm = [this, image, asked_at = hosts_.world().now()](const status::SiteStatus& shown) {
    if (image == admin::Image::kBeforeRejoin || shown.role == wire::Role::kSource) return true;
    if (!shown.has_image) oracle_.report("a promotion went ahead without every shard");
    if (shown.epoch.number() != oracle_.epoch().number()) return true;
    oracle_.note_promised(shown.committed_cut);
    if (shown.committed_cut < oracle_.committed_cut()) {
      env().log.info("is offered cut {}, behind {}", shown.committed_cut, oracle_.committed_cut());
    }
    if (image != admin::Image::kCommitted) oracle_.check_status(shown, asked_at);
    return true;
  };
  auto done = [this](const Result<wire::Epoch>& outcome) {
    finish(outcome ? Status{} : std::unexpected(outcome.error()));
  };
  promotion_ =
      std::make_unique<admin::Promotion>(env(), hosts_.config(),
                                         admin::PromotionOptions{.site = machine_.site(),
                                                                 .by = "the simulator",
                                                                 .image = image,
                                                                 .without_etcd = without_etcd,
                                                                 .without_nodes = without_nodes},
                                         admin::Promotion::Events{confirm, done});
}

}  // namespace tidemark::simulator
