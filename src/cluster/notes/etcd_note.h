// etcd as a witness of a source shard's disk: reads its note, and then keeps a recent position of
// the journal there.
#pragma once

#include "mirror/lease.h"
#include "notes/note_client.h"
#include "wire/register.h"

namespace tidemark::notes {

inline constexpr std::uint32_t kStoredNoteFormat = 1;
inline std::string note_key_of(const std::string& shard) { return "shards/" + shard; }
inline wire::Register<mirror::proto::StoredNote> note_key(env::Env env, const std::string& shard) {
  return {env.etcd, note_key_of(shard), kStoredNoteFormat};
}

class EtcdNote {
 public:
  struct Writer {
    std::string node;
    std::string host;
  };

  // `on_change` may not destroy this object.
  EtcdNote(env::Env env, store::Store& store, std::string shard, std::uint64_t epoch, Writer writer,
           Callback<> on_change);

  Word word() const { return word_; }
  const std::string& problem() const { return key_.problem(); }
  // How long ago a copy of the disk from this same run can pass as current.
  void set_interval(Nanos interval) { interval_ = interval; }
  // Appends a record, which sets this run apart from every copy of the disk made before it. From
  // then on it notes `reached`, which is durable.
  void begin(std::function<Lsn()> reached);
  bool knows_this_run() const { return knows_this_run_; }
  // As in notes.proto.
  void set_awaits_receipts(bool awaits) { awaits_receipts_ = awaits; }
  // What the last call that found or left this run's note has shown. None until one has.
  const std::optional<mirror::proto::Receipt>& receipt() const { return receipt_; }
  // Calls etcd at once, unless a call is under way or the last one failed.
  void ask_for_receipt(mirror::Round round);
  // Notes the present position now. That goes on after this object is destroyed.
  void note_the_end();
  // This run takes no more writes. False once the note says so, or if etcd cannot be given it.
  bool note_the_stop();

 private:
  void step();
  void begin_call();
  void on_answer();
  mirror::proto::StoredNote note_now() const;
  bool is_noted() const;
  bool do_files_lag() const;

  env::Env env_;
  store::Store& store_;
  std::string shard_;
  std::uint64_t epoch_;
  Writer writer_;
  Callback<> on_change_;
  wire::Register<mirror::proto::StoredNote> key_;
  Word word_ = Word::kSilent;
  Nanos interval_{};
  std::function<Lsn()> reached_;
  std::optional<Lsn> run_begin_;  // The end of this run's first record.
  bool has_stopped_ = false;
  bool knows_this_run_ = false;
  bool is_busy_ = false;
  bool awaits_receipts_ = false;
  bool is_hurried_ = false;
  mirror::Round round_{};
  mirror::proto::Receipt wanted_;  // Of the call that is under way.
  std::optional<mirror::proto::Receipt> receipt_;
  Nanos next_read_{};
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::notes
