// A shard while its site is the target: takes the source's stream into its inbox.
#pragma once

#include <memory>

#include "admin/admin.pb.h"
#include "ship/receiver.h"
#include "site/site.pb.h"

namespace tidemark::node {

class Replica {
 public:
  struct Events {
    Callback<const ship::Commitment&, Callback<>> store;
    Callback<> on_offer;    // offer() changed.
    Callback<> on_settled;  // Recovery is over, and all that was received is durable.
  };

  static Result<std::unique_ptr<Replica>> start(env::Env env, store::Store& store,
                                                ship::Terms terms, ship::Commitment stored,
                                                Events events);
  Replica(env::Env env, ship::Terms terms);

  ship::Inbox& inbox() const { return *inbox_; }
  const ship::Terms& terms() const { return terms_; }
  // A source whose hello was in order. It replaces any earlier one.
  void connect(ship::Receiver::Events line);
  void disconnect() { receiver_.reset(); }
  void on_message(ship::proto::ToTarget message, Bytes body);

  site::proto::Offer offer() const;
  // Judged by `known` if that is later than the copy's own record.
  void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const;

 private:
  env::Env env_;
  ship::Terms terms_;
  std::unique_ptr<ship::Inbox> inbox_;
  std::unique_ptr<env::Worker> worker_;
  std::unique_ptr<ship::Receiver> receiver_;
  std::uint64_t source_backlog_bytes_ = 0;  // As last heard.
};

}  // namespace tidemark::node
