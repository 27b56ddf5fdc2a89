// Surveys one site, and the other apart from it, so that a slow link never enters this site's lag.
// It remembers no record that the nodes have lost, so it agrees with a new one. Loop thread only.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "status/progress.h"
#include "status/survey.h"

namespace tidemark::status {

// Cheap to copy, and safe to read on any thread.
struct Observation {
  struct Side {
    std::shared_ptr<const Answers> answers;  // Null if the site has not been asked.
    Progress progress;
  };
  Side here;
  Side there;
};

class Observer {
 public:
  // Only this site's nodes get `stall_grace`. Whoever asks again and again needs none.
  Observer(env::Env env, const config::Config& config, const std::string& site,
           Nanos stall_grace = {});

  // One call of each at a time. The first also connects. An operator's also fences this site, if it
  // is the source and the other has shown a later, signed epoch.
  void ask_here(Callback<> done);
  void ask_there(Callback<> done);  // Gives up on a node after half a second.
  bool is_asking_there() const { return there_.is_asking; }

  Observation observation() const { return {here_.seen, there_.seen}; }

 private:
  struct Side {
    Side(env::Env env, const config::Config& config, std::string site, Nanos patience,
         Nanos stall_grace);
    void ask(Callback<> done);
    void ask_afresh(Callback<> done);
    void confirm(Answers answers, Callback<> done);
    void note(Answers answers, Callback<> done);

    env::Env env;
    const config::Config& config;
    std::string site;
    Nanos patience;
    Nanos stall_grace;
    std::optional<Survey> survey;
    ProgressMeter meter;
    Observation::Side seen;
    bool is_asking = false;
    bool has_etcd = false;  // The environment's etcd is this site's.
    std::unique_ptr<env::Timer> etcd_timer;
    Lifetime etcd_read;
    bool has_read_etcd = false;  // For this look.
  };

  Side here_;
  Side there_;
};

}  // namespace tidemark::status
