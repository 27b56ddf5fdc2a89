#include "repair/donor.h"

#include "ship/original.h"
#include "store/blocks.h"
#include "undo/protocol.h"
#include "wire/record.h"

namespace tidemark::repair {
namespace {

constexpr std::size_t kMostOpenRequests = 64;
// A copy that is further behind than this is not waited for, and is sent nothing extra.
constexpr std::uint64_t kNearBytes = 16 * kMiB;
constexpr Nanos kLongestWaitForTheStream = 1s;
constexpr Nanos kPollInterval = 5ms;

std::unexpected<Error> behind() { return fail("the copy is not in step with the source"); }

}  // namespace

Donor::Donor(const Copy& copy, Callback<Callback<Status>> compare_anew)
    : copy_(copy),
      compare_anew_(std::move(compare_anew)),
      fetch_timer_(copy.env.loop.timer([this] { serve_fetches(); })),
      callers_(copy.env.network, service_of(copy.shard),
               {[this](const env::Peer& peer) { return may_call(peer); },
                [this](wire::CallerId caller, const proto::Request& request, const Bytes&) {
                  on_request(caller, request);
                }}) {}

bool Donor::may_call(const env::Peer& peer) const {
  const auto node = copy_.config.nodes.find(peer.name);
  return !peer.is_operator && node != copy_.config.nodes.end() &&
         copy_.config.has_copy_on(copy_.shard, node->second);
}

Status Donor::check(wire::CallerId caller, const proto::Request& request) const {
  TRY(wire::check_format("the mending protocol", request.version(), kVersion));
  if (!may_call(callers_.peer(caller))) return fail("the caller holds no copy of the shard");
  if (open_ > kMostOpenRequests) return fail("too many requests are open");
  const Extent range = undo::extent_of(request.range());
  const std::uint64_t size = copy_.store.volume_size(range.volume).value_or(0);
  if (range.length == 0 || range.length > kMostRangeBytes || !range.lies_within(size) ||
      range.offset % store::kBlockBytes != 0) {
    return fail("it has no such blocks");
  }
  if (request.order_case() == proto::Request::ORDER_NOT_SET ||
      (request.has_find() && std::cmp_not_equal(request.find().sums_size(), block_count(range)))) {
    return fail("the request is malformed");
  }
  return {};
}

void Donor::on_request(wire::CallerId caller, const proto::Request& request) {
  ++open_;
  Answer answer = lifetime_.guard(
      [this, caller, id = request.id()](Result<std::pair<proto::Reply, Bytes>> outcome) {
        --open_;
        auto [reply, body] = outcome ? std::move(*outcome) : std::pair<proto::Reply, Bytes>();
        reply.set_id(id);
        if (!outcome) reply.set_refusal(outcome.error().message);
        callers_.send(caller, wire::pack(reply, std::move(body)));
      });
  if (const Status valid = check(caller, request); !valid) {
    return answer(std::unexpected(valid.error()));
  }
  const Extent range = undo::extent_of(request.range());
  if (request.has_find()) return find(range, request.find(), std::move(answer));
  if (request.has_question())
    return give_digests(range.volume, request.question(), std::move(answer));
  if (request.has_resend()) return resend(range, request.resend(), std::move(answer));
  if (request.has_compare_anew()) {
    if (copy_.standing().serving == nullptr) return answer(fail("it does not serve the shard"));
    return compare_anew_([answer = std::move(answer)](const Status& owed) mutable {
      if (!owed) return answer(std::unexpected(owed.error()));
      answer(std::pair<proto::Reply, Bytes>());
    });
  }
  fetches_.push_back({range, request.fetch(), std::move(answer),
                      copy_.env.clock.steady() + kLongestWaitForTheStream});
  serve_fetches();
}

void Donor::find(const Extent& range, const proto::Find& order, Answer answer) {
  std::vector<store::BlockSum> wanted;
  for (const std::uint64_t sum : order.sums()) wanted.push_back(store::BlockSum{sum});
  auto on_found = [range, answer = std::move(answer)](Result<Row> row) mutable {
    if (!row) return answer(std::unexpected(row.error()));
    // The caller's volume may end inside this one's last block, where both then have zeroes.
    if (!row->back().empty()) row->back().resize(block_of(range, row->size() - 1).length);
    proto::Reply reply;
    Bytes body = pack_row(*row, reply);
    answer(std::pair(std::move(reply), std::move(body)));
  };
  copy_.store.blocks().find(store::whole_blocks(range, *copy_.store.volume_size(range.volume)),
                            std::move(wanted), std::move(on_found));
}

void Donor::serve_fetches() {
  for (Fetch& fetch : std::exchange(fetches_, {})) {
    const auto received = copy_.received(fetch.order.epoch());
    const Lsn wanted{fetch.order.lsn()};
    if (received >= wanted) {
      read_for(std::move(fetch));
    } else if (!received || wanted - *received > kNearBytes || received == stood_still_at_) {
      fetch.answer(behind());
    } else if (copy_.env.clock.steady() < fetch.deadline) {
      fetches_.push_back(std::move(fetch));
    } else {
      stood_still_at_ = received;
      fetch.answer(behind());
    }
  }
  if (!fetches_.empty() && !fetch_timer_->is_set()) fetch_timer_->set(kPollInterval);
}

void Donor::read_for(Fetch fetch) {
  const Extent range = fetch.range;
  auto on_read = [this, fetch = std::move(fetch)](const Result<Bytes>& content) mutable {
    if (!content) return fetch.answer(std::unexpected(content.error()));
    if (copy_.received(fetch.order.epoch()) < Lsn{fetch.order.lsn()}) return fetch.answer(behind());
    const ship::proto::Progress& progress = *copy_.standing().received;
    proto::Reply reply;
    *reply.add_held() = progress.exact();
    if (progress.has_newest()) *reply.add_held() = progress.newest();
    const Row row = row_of(fetch.range, *content);
    if (fetch.order.only_sums()) pack_sums(row, reply);
    Bytes body = fetch.order.only_sums() ? Bytes() : pack_row(row, reply);
    fetch.answer(std::pair(std::move(reply), std::move(body)));
  };
  copy_.store.read(range, lifetime_.guard(std::move(on_read)), store::OnBad::kMark);
}

void Donor::give_digests(VolumeId volume, const compare::proto::Question& question, Answer answer) {
  const auto answerer =
      answerers_.emplace(answerers_.end(), copy_.env.loop, ship::Original(copy_.store).compared(),
                         compare::VolumeSizes{{volume, *copy_.store.volume_size(volume)}});
  answerer->answer(question, [this, answerer, answer = std::move(answer)](
                                 Result<compare::proto::Answer> digests) mutable {
    answerers_.erase(answerer);
    if (!digests) return answer(std::unexpected(digests.error()));
    proto::Reply reply;
    *reply.mutable_answer() = std::move(*digests);
    answer(std::pair(std::move(reply), Bytes()));
  });
}

void Donor::resend(const Extent& range, const proto::Resend& order, Answer answer) {
  if (copy_.standing().epoch != order.epoch() || copy_.whole_size(range.volume) <= range.offset) {
    return answer(fail("it is not the source of those blocks"));
  }
  if (Lsn{order.lsn()} + kNearBytes < copy_.store.head()) return answer(behind());
  // This copy may lack them too.
  copy_.store.mend(range, lifetime_.guard([this, range, answer = std::move(answer)]() mutable {
    auto on_read = [this, range, since = copy_.store.head(),
                    answer = std::move(answer)](const Result<Bytes>& content) mutable {
      if (!content || !copy_.rewrite(range, row_of(range, *content), since)) {
        return answer(fail("it cannot send those blocks now"));
      }
      proto::Reply reply;
      reply.set_resent_lsn(std::to_underlying(copy_.store.head()));
      answer(std::pair(std::move(reply), Bytes()));
    };
    copy_.store.read(range, lifetime_.guard(std::move(on_read)), store::OnBad::kMark);
  }));
}

}  // namespace tidemark::repair
