// A shard that has finished its part of a rollback, or never began it, does not know of the others.
// So it asks their copies before it lets the undo snapshot expire. Loop thread only.
#pragma once

#include <map>

#include "history/line.h"

namespace tidemark::history {

class UndoExpiry {
 public:
  UndoExpiry(env::Env env, const config::Config& config, std::string site, std::string shard)
      : env_(env), config_(config), site_(std::move(site)), shard_(std::move(shard)) {}

  // Call it often for a snapshot that is due. False while another shard needs it, or is silent.
  bool allows(const proto::NamedSnapshot& about);

 private:
  struct Inquiry {
    std::optional<SiteLines> lines;
    Nanos again_at = Nanos::min();
    bool is_free = false;
  };

  void ask(const proto::NamedSnapshot& about, Inquiry& inquiry);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  std::string shard_;
  std::map<std::uint64_t, Inquiry> inquiries_;  // By snapshot.
};

}  // namespace tidemark::history
