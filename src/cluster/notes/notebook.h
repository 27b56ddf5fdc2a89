// What one node knows of other nodes' source disks, and the service that answers for it: see
// witnesses.h. A beginning and the first note of a disk's run are saved at once, and later ones
// within a second. A receipt for a note leaves at once; see receipts.h.
#pragma once

#include <set>

#include "notes/notes.pb.h"
#include "wire/callers.h"

namespace tidemark::notes {

inline constexpr const char* kNotebookService = "notes";
inline constexpr std::uint32_t kNotebookVersion = 2;

class Notebook {
 public:
  struct Events {
    // None if it is no node of the group.
    std::function<std::optional<bool>(const std::string& node)> is_of_this_site;
    // Gives the node's epoch, and what its own copy of the shard has received.
    std::function<mirror::proto::Testimony(const mirror::proto::ToNotebook& question)> testify;
    // As in source/confirmation.h.
    std::function<void(bool is_for_this_site, Callback<mirror::proto::Testimony>)> give_word;
    Callback<> on_beginning;  // Of a shard of the other site, which has the word for that.
    std::function<bool(const std::string& shard)> has_shard;  // The config.
  };

  // Loads the file at `path`, which blocks.
  Notebook(env::Env env, std::string path, Events events);

 private:
  void load();
  void answer(wire::CallerId caller, const mirror::proto::ToNotebook& question);
  void give_word(wire::CallerId caller);
  void give_word_to_the_other_site();
  void take_note(wire::CallerId caller, const mirror::proto::ToNotebook& request);
  void take_far_note(wire::CallerId caller, const mirror::proto::ToNotebook& request);
  void send_receipt(wire::CallerId caller, const mirror::proto::ToNotebook& request);
  void revoke(wire::CallerId caller, const mirror::proto::ToNotebook& request);
  void take_beginning(wire::CallerId caller, const mirror::proto::ToNotebook& request);
  bool is_node(wire::CallerId caller, bool of_this_site) const;
  void save();

  env::Env env_;
  std::string path_;
  Events events_;
  mirror::proto::Notes notes_;
  std::map<std::string, wire::CallerId> tellers_;  // Only a shard's last one is believed.
  // The same for the other site's shards, with the epoch that each may speak of.
  std::map<std::string, std::pair<wire::CallerId, std::uint64_t>> far_tellers_;
  std::vector<wire::CallerId> owed_receipts_;  // For notes that are not being saved yet.
  std::vector<wire::CallerId> owed_words_;     // To the other site. They share a read of etcd.
  bool is_changed_ = false;
  bool is_saving_ = false;
  std::unique_ptr<env::Timer> rest_timer_;
  std::unique_ptr<env::Worker> worker_;
  wire::Callers<mirror::proto::ToNotebook> callers_;
  Lifetime lifetime_;
};

}  // namespace tidemark::notes
