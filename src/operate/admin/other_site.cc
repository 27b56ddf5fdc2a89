#include "admin/other_site.h"

namespace tidemark::admin {
namespace {
constexpr Nanos kFencePatience = 10s;  // A node applies its journal before it answers.
}

OtherSite::OtherSite(env::Env env, const config::Config& config, const std::string& site)
    : survey_(env, config, site) {
  survey_.ask_afresh([this](status::Answers answers) {
    first_ = answers;
    if (waiting_) std::exchange(waiting_, {})(std::move(answers));
  });
}

void OtherSite::look(Callback<status::Answers> done) {
  if (first_) return done(*first_);
  waiting_ = std::move(done);
}

void OtherSite::fence(const wire::Epoch& epoch, Callback<status::Answers> done) {
  look([this, epoch, done = std::move(done)](const status::Answers&) mutable {
    proto::Request order;
    *order.mutable_enter() = epoch;
    survey_.ask(order, kFencePatience, std::move(done));
  });
}

}  // namespace tidemark::admin
