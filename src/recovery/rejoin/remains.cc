#include "rejoin/remains.h"

#include <cerrno>

#include "base/rules.h"
#include "ship/protocol.h"
#include "wire/extents.h"

namespace tidemark::rejoin {
namespace {

constexpr std::size_t kPageExtents = 16384;
constexpr Nanos kRetryDelay = 1s;

// The promoted site lacks more of these than any journal has seen.
std::vector<Extent> volumes_not_whole_at(const ship::proto::Layout& layout, Lsn lsn) {
  std::vector<Extent> extents;
  for (const ship::proto::Volume& volume : layout.volumes()) {
    if (volume.has_whole_from() && Lsn{volume.whole_from()} <= lsn) continue;
    if (!rule_holds("list-all-of-a-half-copied-volume")) continue;
    extents.push_back({volume_id(volume.name()), 0, ship::size_of(volume)});
  }
  return extents;
}

}  // namespace

Remains::Remains(env::Loop& loop, store::Store& store, Options options,
                 std::shared_ptr<backlog::Chain> chain)
    : loop_(loop), store_(store), options_(std::move(options)), chain_(std::move(chain)) {}

// A chain that has gone missing after the journal was applied must vouch for nothing.
backlog::Wanted Remains::wants(env::Loop& loop, const store::Store& store, const Options& options,
                               std::string chain_folder) {
  return {
      .options = {.folder = std::move(chain_folder), .random = loop.random()},
      .applied = options.listed_until.value_or(std::max(store.scheduled(), options.epoch_begin)),
      .ships = false};
}

std::unique_ptr<Remains> Remains::open(env::Loop& loop, store::Store& store, Options options,
                                       const backlog::Folder& folder, Callback<Status> on_ready) {
  const bool is_complete = options.listed_until.has_value();
  auto remains = std::make_unique<Remains>(loop, store, std::move(options), folder.chain);
  remains->is_ready_ = is_complete;
  if (is_complete) return remains;

  auto synced = std::make_shared<Status>();
  store.add_observer(folder.chain, folder.wanted.applied);
  store.run_at(
      store.head(), [chain = folder.chain, synced](store::Image&) { *synced = chain->sync(); },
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
  const std::vector<Extent> partial = volumes_not_whole_at(options_.layout, since.lsn);
  auto list = [chain = chain_, set_aside = options_.set_aside, request, since,
               partial](store::Image& image) -> Result<ship::proto::Changes> {
    ship::proto::Changes page;
    if (since.lsn < chain->summary().base && rule_holds("changes-reach-back-to-the-cut")) {
      return page;
    }
    page.set_is_known(true);
    auto extents = chain->changed(ship::from_wire(request.from()), kPageExtents);
    if (extents.size() == kPageExtents) {
      *page.mutable_next() = ship::to_wire({{}, extents.back().volume, extents.back().end()});
    }
    std::erase_if(extents, [&](const Extent& extent) {
      return std::ranges::count(partial, extent.volume, &Extent::volume) > 0;
    });
    if (!page.has_next()) extents.insert(extents.end(), partial.begin(), partial.end());
    for (const Extent& extent : extents) wire::add_extent(*page.mutable_extents(), extent);
    if (set_aside) TRY(set_aside->keep(image, extents));
    if (set_aside && !page.has_next()) TRY(set_aside->finish());
    return page;
  };
  auto page = std::make_shared<Result<ship::proto::Changes>>();
  auto answer = [this, request, page, done = std::move(done)]() mutable {
    problem_ = *page ? ""
                     : "cannot set aside what the promoted site lacks, so its rejoin waits: " +
                           page->error().message;
    if (*page) return done(**page);
    retry_ = loop_.timer(
        [this, request, done = std::move(done)]() mutable { changes(request, std::move(done)); });
    retry_->set(kRetryDelay);
  };
  store_.run_at(
      std::max(store_.scheduled(), options_.listed_until.value_or(Lsn{})),
      [page, list](store::Image& image) { *page = list(image); },
      lifetime_.guard(std::move(answer)));
}

}  // namespace tidemark::rejoin
