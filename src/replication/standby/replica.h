// A copy of a shard while its site is the standby. The copy that the source calls leads: it takes
// the stream, relays it to its partner, and offers cuts for commit. The other only follows.
// A leading copy that is sick gives the stream up, if its partner is sound. So does one that is
// cut off from its site, where only the source can tell whether the partner runs.
// A promoted site's second copy relays to the other site while a stand-in feeds it during a rejoin,
// since a stand-in can only follow on from a complete copy.
#pragma once

#include <memory>

#include "ship/inbox.h"
#include "ship/recent_changes.h"
#include "ship/vitals.h"
#include "site/site.pb.h"
#include "status/admin.pb.h"
#include "takeover/tail_reader.h"

namespace tidemark::ship {
class Receiver;
class Relay;
}  // namespace tidemark::ship

namespace tidemark::standby {

class Replica {
 public:
  enum class Sender { kOwner, kPartner, kStandIn, kSecondCopy };
  struct Events {
    Callback<const ship::Commitment&, Callback<>> store;
    Callback<> on_offer;    // offer() changed.
    Callback<> on_settled;  // Recovery is over, and all that was received is durable.
    // What this copy changed while it was a source, if it can tell.
    Callback<const ship::proto::ChangesRequest&, Callback<ship::proto::Changes>> changes;
    std::move_only_function<bool()> is_cut_off;  // Nothing that its node offers can be committed.
    takeover::TailReader::Fetch read_tail;       // Only in the source site.
  };

  // `partner` is the node of the other copy. Empty if there is none.
  static Result<std::unique_ptr<Replica>> start(env::Env env, store::Store& store,
                                                ship::Terms terms, std::string partner,
                                                ship::Commitment stored, Events events);
  Replica(env::Env env, ship::Terms terms, std::string partner, Events events);
  ~Replica();

  ship::Inbox& inbox() const { return *inbox_; }
  bool is_sick() const { return vitals_ && vitals_->is_sick(); }
  const ship::Vitals& vitals() const { return *vitals_; }
  bool is_cramped() const { return is_cramped_; }
  void set_cramped(bool is_cramped);  // Its acks then call it sick, though it keeps the stream.
  const ship::Terms& terms() const { return terms_; }
  void set_layout(ship::proto::Layout layout);  // Of the same volumes.
  // The other site's copies, if this is a second copy and that site is rejoining. Else empty.
  void set_rejoining_copies(std::vector<std::string> nodes);
  // At a standby. While it leads it also fills `joiner`, for which no commit waits. An extra copy
  // never leads.
  void set_copies(std::string partner, std::string joiner, bool is_extra);
  // A sender whose hello was in order. It replaces any earlier one.
  void connect(Sender sender, bool is_partner_sick, Callback<env::Message> send,
               Callback<Error> on_error);
  void disconnect();
  bool is_connected() const { return receiver_ != nullptr; }
  bool follows_partner() const { return receiver_ && is_from_partner_; }
  bool is_full() const;  // This copy, or the partner that its acks wait for.
  void on_message(ship::proto::ToStandby message, Bytes body);

  // For an heir. The replica takes no batch after this.
  std::optional<ship::RecentChanges> give_changes() { return std::exchange(changes_, {}); }

  std::optional<site::proto::Offer> offer() const;
  // Judged by `known` if that is later than the copy's own record.
  // Gives the cut that it was judged by, if it holds that, or else its older image.
  std::optional<ship::proto::HeldCut> describe(const wire::SiteRecord& known,
                                               admin::proto::ShardStatus& status) const;

 private:
  void lead(bool leads);
  void lead_if_uncalled();
  void start_tail_reader();
  void start_relay();
  void start_joiners_relay();
  void start_grace();
  void end_grace();
  void on_sick();
  void check_reach();
  void give_way(const std::string& reason);
  void on_batch(const ship::Pieces& pieces, ByteView data, const ship::proto::Batch& head);
  void relay_to_rejoining_site(const ship::Pieces& pieces, ByteView data,
                               const ship::proto::Batch& head);
  void on_confirmed();
  void note_standing();
  // For a moment after the copies part, only cuts that both hold are offered. Else each short
  // absence would leave the committed cut on one node.
  bool waits_for_partner() const;
  const ship::proto::Progress* confirmed() const;

  env::Env env_;
  ship::Terms terms_;
  std::string partner_;
  Events events_;
  std::unique_ptr<ship::Inbox> inbox_;
  std::optional<ship::RecentChanges> changes_;  // If there is a partner, or it is a local copy.
  std::optional<ship::Vitals> vitals_;
  std::unique_ptr<env::Worker> worker_;
  std::unique_ptr<env::Timer> uncalled_;
  std::unique_ptr<env::Timer> grace_;
  std::unique_ptr<env::Timer> reach_timer_;
  std::unique_ptr<ship::Relay> relay_;
  std::vector<std::string> rejoining_copies_;
  std::optional<ship::RecentChanges> changes_since_seal_;
  std::unique_ptr<ship::Relay> rejoin_relay_;  // No commit waits for it.
  std::string joiner_;
  std::optional<ship::RecentChanges> joiners_changes_;
  std::unique_ptr<ship::Relay> joiners_relay_;
  std::unique_ptr<ship::Receiver> receiver_;
  std::unique_ptr<takeover::TailReader> tail_reader_;  // In front of it, in the source site.
  bool is_from_stand_in_ = false;
  bool was_exact_ = false;  // After the last batch.
  bool is_from_partner_ = false;
  bool is_relieving_ = false;  // The source has come from a sick partner.
  bool leads_ = false;
  bool is_extra_ = false;
  bool is_cramped_ = false;
  bool may_extend_grace_ = false;
  std::optional<std::uint64_t> confirmed_cut_;
  std::uint64_t source_backlog_bytes_ = 0;  // As last heard.
  bool is_source_falling_behind_ = false;
  std::pair<bool, bool> offered_standing_;  // That, and is_full().
  Lifetime lifetime_;
};

}  // namespace tidemark::standby
