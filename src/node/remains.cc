#include "node/remains.h"

#include <cerrno>

#include "base/rules.h"
#include "ship/protocol.h"
#include "wire/extents.h"

namespace tidemark::node {
namespace {
constexpr std::size_t kPageExtents = 16384;
}

Remains::Remains(store::Store& store, std::shared_ptr<backlog::Chain> chain)
    : store_(store), chain_(std::move(chain)) {}

Result<std::unique_ptr<Remains>> Remains::open(env::Env env, store::Store& store,
                                               const std::string& chain_folder, Lsn epoch_begin,
                                               bool is_complete, Callback<Status> on_ready) {
  const Lsn from = std::max(store.scheduled(), epoch_begin);
  // A chain that has gone missing after the journal was applied must vouch for nothing.
  const auto chain =
      backlog::Chain::open(env.disk, {.folder = chain_folder, .random = env.loop.random()},
                           is_complete ? store.head() : from);
  TRY(chain);
  auto remains = std::make_unique<Remains>(store, *chain);
  remains->is_ready_ = is_complete;
  if (is_complete) return remains;

  auto synced = std::make_shared<Status>();
  store.add_observer(*chain, from);
  store.run_at(
      store.head(), [chain = *chain, synced](store::Image&) { *synced = chain->sync(); },
      remains->lifetime_.guard([self = remains.get(), synced,
                                on_ready = std::move(on_ready)]() mutable {
        // Else no checkpoint may pass the records, as only the chain's memory lists them.
        if (*synced || !rule_holds("list-before-releasing"))
          self->store_.remove_observer(self->chain_);
        self->is_ready_ = synced->has_value();
        if (!*synced) {
          synced->error().message =
              fmt::format("cannot save its backlog ({}), so it cannot be salvaged or rejoin. {}",
                          synced->error().message,
                          synced->error().code == ENOSPC
                              ? "Free space, and it goes on by itself"
                              : "Mend that folder or its disk, and restart the node");
        }
        on_ready(*synced);
      }));
  store.set_apply_limit(store.head());
  return remains;
}

void Remains::changes(const ship::proto::ChangesRequest& request,
                      Callback<ship::proto::Changes> done) {
  const store::Position since = ship::from_wire(request.since());
  if (!store_.has_in_history(since)) return done({});
  auto page = std::make_shared<ship::proto::Changes>();
  auto list = [chain = chain_, request, since, page](store::Image&) {
    if (since.lsn < chain->summary().base && rule_holds("changes-reach-back-to-the-cut")) return;
    page->set_is_known(true);
    const auto extents = chain->changed(ship::from_wire(request.from()), kPageExtents);
    for (const Extent& extent : extents) wire::add_extent(*page->mutable_extents(), extent);
    if (extents.size() < kPageExtents) return;
    *page->mutable_next() = ship::to_wire({{}, extents.back().volume, extents.back().end()});
  };
  store_.run_at(store_.scheduled(), list,
                lifetime_.guard([page, done = std::move(done)]() mutable { done(*page); }));
}

}  // namespace tidemark::node
