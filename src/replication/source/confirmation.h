// Whether this node has a word that its site is still the source of its epoch. A site that was down
// as a whole is likely to have been replaced meanwhile, so it does not serve on its own word.
//
//   who                           | gives the word if
//   ------------------------------|------------------------------------------------------------
//   a node of this site           | the site has served on a word, and some node has run ever since
//   each copy of a shard there    | neither they nor a majority of their etcd know a later epoch
//   one node of the other site    | the same, and it speaks for its site (node/etcd_watch.h)
//   every node of the other site  | none knows a later epoch
//   the operator                  | they promote this site, or run `tidemark confirm`
//
// A node whose disk and etcd may both have lost a promotion (node/witness.h) calls its answer
// incomplete. Unless the group is new, it is then no witness, and a word takes a shard whose copies
// all are.
//
// The word is never stored: no absence is too short for a promotion. Nor does a site that serves
// nothing look alive, so the word soon lapses unless a shard serves on it.
//
// A node's word counts only once this one has heard of that node's config, which may have given its
// volumes to another.
#pragma once

#include <map>
#include <set>

#include "config/config.h"
#include "env/dialer.h"
#include "notes/notes.pb.h"

namespace tidemark::group {
class ConfigKeeper;
}

namespace tidemark::source {

class Confirmation {
 public:
  // `config` and `keeper` outlive it. `on_higher_epoch` runs in a turn of its own, and may destroy
  // it.
  Confirmation(env::Env env, const config::Config& config, const group::ConfigKeeper& keeper,
               std::uint64_t epoch, Callback<const wire::Epoch&> on_higher_epoch);

  bool has_word() const { return env_.clock.boot() < word_until_; }
  bool has_lasting_word() const { return word_until_ == Nanos::max(); }
  bool may_serve() const { return has_word() || is_waived_; }
  void take_operators_word();
  Nanos operators_word_at() const { return operators_word_at_; }  // By Clock::boot().
  void note_promotion();                                          // By the operator, of this site.
  void note_serving();
  void note_group_begun() { has_group_begun_ = true; }  // A disk shows it, whatever etcd has lost.
  void follow_config();

 private:
  struct Line {
    std::unique_ptr<env::Dialer> dialer;
    std::unique_ptr<env::Timer> ask_again;
  };
  struct Heard {
    bool has_etcd = false;
    bool is_witness = false;
  };

  void ask_others();
  std::vector<std::string> to_ask_in(const std::string& site) const;
  void dial(const std::string& node);
  void on_answer(const std::string& node, const env::Message& message);
  void weigh_unless_new(const std::string& node, mirror::proto::Testimony answer);
  void weigh(const std::string& node, const mirror::proto::Testimony& answer);
  void ask_again(const std::string& node);
  bool adds_up_to_a_word(const std::string& node, const mirror::proto::Testimony& answer);
  void ask_the_copies_of_a_shard();
  void take_word(const std::string& from, Nanos until);

  env::Env env_;
  const config::Config& config_;
  const group::ConfigKeeper& keeper_;
  std::string node_;
  std::string site_;
  std::uint64_t epoch_;
  Callback<const wire::Epoch&> on_higher_epoch_;
  bool is_waived_;
  Nanos word_until_ = Nanos::min();
  Nanos operators_word_at_ = Nanos::min();
  // Until then it goes on asking there, so that a deposed site hears of that at the first chance.
  bool has_other_sites_word_ = false;
  bool has_group_begun_ = epoch_ > 1;   // A shard may have served.
  std::map<std::string, Heard> heard_;  // Nodes of the other site.
  std::size_t round_ = 0;
  std::map<std::string, Line> lines_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::source
