// Whether this node would know of a promotion of its site. Loop thread only.
//
// Nothing that a site stores can show that, since a disk and etcd may both have been put back or
// emptied. But neither is without a restart. So it takes one of these:
//
//   this process has heard a source that has the word     | the site was not promoted then
//   this process has read an etcd that knew the past      | etcd would have shown a promotion
//
// etcd knows the past if the leader has heard such a source since etcd's last break
// (site/continuity.h). The leader notes that there.
#pragma once

#include <list>

#include "config/config.h"
#include "env/dialer.h"
#include "site/continuity.h"
#include "site/membership.h"
#include "site/stored_record.h"
#include "wire/register.h"

namespace tidemark::node {

class Witness {
 public:
  struct Reading {
    Result<site::StoredRecord> stored;
    bool has_etcd_the_past = false;
  };

  // `config` and `membership` must outlive it. `has_word` is as in source/confirmation.h.
  Witness(env::Env env, const config::Config& config, std::string node,
          const site::Membership& membership, bool began_empty, std::function<bool()> has_word);

  bool knows_the_past() const { return knows_the_past_ || has_word_(); }
  void note_source_heard();
  void read_etcd(Callback<Reading> done);

 private:
  void tick();
  void look_at_etcd();
  void ask_the_source();
  void on_answer(const env::Message& message);
  bool is_source() const;

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  std::string site_;
  const site::Membership& membership_;
  bool began_empty_;
  std::function<bool()> has_word_;
  bool knows_the_past_ = false;
  bool is_reading_ = false;
  bool is_key_busy_ = false;
  bool owes_a_note_ = false;  // On `key_`, as it was read before any of `lines_` was dialled.
  Nanos next_look_{};
  Nanos next_round_{};
  std::size_t next_to_ask_;
  std::list<env::Dialer> lines_;
  wire::Register<site::proto::Continuity> key_{env_.etcd, site::kContinuityKey,
                                               site::kContinuityFormat};
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
