#include "rejoin/salvage.h"

#include "base/rules.h"
#include "ship/batch.h"
#include "ship/protocol.h"
#include "wire/record.h"

namespace tidemark::rejoin {
namespace {

// As when a stand-in shipped what a power cut took. Where such a disk differs, it is the older.
bool ends_before(const store::Store& store, const wire::Position& cut) {
  return store.head() < Lsn{cut.lsn()} &&
         store.position(store.head()).incarnation == cut.incarnation() &&
         rule_holds("salvage-nothing-older-than-the-cut");
}

}  // namespace

Salvage::Salvage(env::Env env, store::Store& store, Remains& remains, ship::Terms terms,
                 std::function<bool()> is_lost_disk)
    : env_(env),
      store_(store),
      remains_(remains),
      terms_(std::move(terms)),
      is_lost_disk_(std::move(is_lost_disk)),
      callers_(env.network, salvage_service_of(terms_.shard),
               {[](const env::Peer& peer) { return peer.is_operator; },
                [this](wire::CallerId caller, const auto& request, const Bytes&) {
                  on_request(caller, request);
                },
                [this](wire::CallerId caller) { streams_.erase(caller); }}) {}

void Salvage::on_request(wire::CallerId caller, const proto::SalvageRequest& request) {
  const auto [stream, is_new] = streams_.try_emplace(caller);
  if (is_new) {
    stream->second.since = request.since();
    if (request.asks_for_end() || ends_before(store_, request.since())) {
      stream->second.next_page.reset();
    }
  }
  stream->second.unanswered.push_back(request.id());
  if (stream->second.unanswered.size() > 1) return;
  const Status known =
      wire::check_format("the salvage's protocol", request.version(), kSalvageVersion);
  known ? send_next(caller) : send_error(caller, known.error());
}

void Salvage::send_next(wire::CallerId caller) {
  Stream& stream = streams_.at(caller);
  if (stream.last_word) return send(caller, *stream.last_word);
  if (stream.page && stream.page->has_content()) {
    return stream.page->read([this, caller](Result<ship::Content> content) {
      if (!content) return send_error(caller, content.error());
      proto::SalvageReply reply;
      for (const auto& piece : content->pieces) ship::add_piece(*reply.mutable_batch(), piece);
      send(caller, reply, std::move(content->data));
    });
  }
  if (!stream.next_page) return send(caller, {});

  ship::proto::ChangesRequest request;
  *request.mutable_since() = stream.since;
  *request.mutable_from() = *std::exchange(stream.next_page, std::nullopt);
  auto on_page = [this, caller, &stream](const ship::proto::Changes& changes) {
    if (!changes.is_known()) {
      proto::SalvageReply reply;
      reply.set_is_unlisted(true);
      return send(caller, reply);
    }
    const auto extents = ship::extents_of(changes, terms_.volumes);
    if (!extents) return send_error(caller, extents.error());
    backlog::ExtentSet set;
    for (const Extent& extent : *extents) set.add(extent);
    stream.page = std::make_unique<ship::CatchUp>(env_.loop, ship::Original(store_), terms_.volumes,
                                                  std::move(set), ship::CatchUp::Events{});
    if (changes.has_next()) stream.next_page = changes.next();
    send_next(caller);
  };
  remains_.changes(request, stream.lifetime.guard(on_page));
}

void Salvage::send_error(wire::CallerId caller, const Error& error) {
  proto::SalvageReply reply;
  reply.set_refusal(error.message);
  send(caller, reply);
}

void Salvage::send(wire::CallerId caller, proto::SalvageReply reply, Bytes body) {
  Stream& stream = streams_.at(caller);
  reply.set_id(stream.unanswered.front());
  *reply.mutable_end() = ship::to_wire(store_.position(store_.head()));
  reply.set_is_lost_disk(is_lost_disk_());
  if (!reply.has_batch()) *reply.mutable_run_ends() = ship::to_wire(store_.run_ends());
  stream.unanswered.pop_front();
  callers_.send(caller, wire::pack(reply, std::move(body)));
  if (!reply.has_batch()) stream.last_word = reply;
  if (stream.unanswered.empty()) return;
  env_.loop.post(stream.lifetime.guard([this, caller] { send_next(caller); }));
}

}  // namespace tidemark::rejoin
