// The site that a promotion deposes. It is called from the start, alongside the promotion's own
// steps, so that a dead one costs at most the rest of one short wait.
#pragma once

#include <optional>

#include "status/survey.h"

namespace tidemark::admin {

class OtherSite {
 public:
  OtherSite(env::Env env, const config::Config& config, const std::string& site);

  // One call at a time. `done` may run before it returns, and may destroy this object.
  void look(Callback<status::Answers> done);
  // A node among the answers has stored that it is deposed. One that was silent is not waited for.
  void fence(const wire::Epoch& epoch, Callback<status::Answers> done);

 private:
  status::Survey survey_;
  std::optional<status::Answers> first_;
  Callback<status::Answers> waiting_;
};

}  // namespace tidemark::admin
