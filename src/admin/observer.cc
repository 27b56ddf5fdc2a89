#include "admin/observer.h"

#include "wire/record.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPatienceHere = 1s;
constexpr Nanos kPatienceThere = 500ms;
constexpr Nanos kTimeToConnectToEach = 5ms;

}  // namespace

Observer::Side::Side(env::Env env, const config::Config& config, const std::string& site)
    : survey(env, config, site),
      meter(config),
      time_to_connect(kTimeToConnectToEach * std::ssize(config.nodes_of(site))) {}

Callback<Answers> Observer::Side::note_then(Callback<> done) {
  is_asking = true;
  return [this, done = std::move(done)](Answers answers) mutable {
    is_asking = false;
    seen.progress = meter.add(answers);
    seen.answers = std::make_shared<const Answers>(std::move(answers));
    done();
  };
}

Observer::Observer(env::Env env, const config::Config& config, const std::string& site)
    : here_(env, config, site), there_(env, config, config.other_site(site)) {}

void Observer::ask_here(Callback<> done) {
  if (!here_.seen.answers) return here_.survey.ask_afresh(here_.note_then(std::move(done)));
  here_.survey.ask({}, kPatienceHere, here_.note_then(std::move(done)));
}

void Observer::ask_there(Callback<> done) {
  Callback<Answers> note = there_.note_then(std::move(done));
  if (there_.seen.answers) return there_.survey.ask({}, kPatienceThere, std::move(note));
  // The first round learns the record that copies are judged by.
  there_.survey.ask({}, kPatienceThere + there_.time_to_connect,
                    [this, note = std::move(note)](const Answers&) mutable {
                      there_.survey.ask({}, kPatienceThere, std::move(note));
                    });
}

}  // namespace tidemark::admin
