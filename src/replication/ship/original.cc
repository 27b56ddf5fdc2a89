#include "ship/original.h"

#include "base/rules.h"
#include "ship/outbox.h"

namespace tidemark::ship {
namespace {

template <typename T, typename Work>
void on_image(store::Store& store, Lsn lsn, Work work, Callback<Result<T>> done) {
  const auto moved = [] { return fail("a later cut has been committed"); };
  if (store.imaged() != lsn) return done(moved());
  auto result = std::make_shared<Result<T>>();
  store.run_at(
      store.scheduled(),
      [result, work = std::move(work)](store::Image& image) mutable { *result = work(image); },
      [=, &store, done = std::move(done)]() mutable {
        done(store.imaged() == lsn ? std::move(*result) : moved());
      });
}

template <typename T, typename Work>
void between_steps(Outbox& outbox, Work work, Callback<Result<T>> done) {
  store::Store& store = outbox.store();
  // The applier is behind or waits for disk space, and the chain has gone on without it.
  if (store.applied() < outbox.summary().base && rule_holds("compare-what-waits-for-space-too")) {
    return outbox.with_chain(
        outbox.flush_limit(),
        [work = std::move(work)](backlog::Chain&, store::Image& image) mutable {
          return work(image);
        },
        std::move(done));
  }
  auto result = std::make_shared<Result<T>>();
  store.run_between_steps(
      [result, work = std::move(work)](store::Image& image) mutable { *result = work(image); },
      [result, done = std::move(done)]() mutable { done(std::move(*result)); });
}

auto reading(const Extent& extent) {
  return [extent](store::Image& image) -> Result<Bytes> {
    Bytes data(extent.length, '\0');
    TRY(image.read_marking(extent.volume, extent.offset, data));
    return data;
  };
}

auto digesting(compare::Pages pages) {
  return [pages = std::move(pages)](store::Image& image) mutable -> Result<compare::Pages> {
    TRY(image.fill_digests(pages));
    return std::move(pages);
  };
}

}  // namespace

compare::Copy moving_image(Outbox& outbox) {
  return {[&outbox](compare::Pages pages, Callback<Result<compare::Pages>> done) {
            between_steps(outbox, digesting(std::move(pages)), std::move(done));
          },
          [&outbox](const Extent& extent, Callback<Result<Bytes>> done) {
            between_steps(outbox, reading(extent), std::move(done));
          }};
}

Result<std::vector<Extent>> data_runs_of(
    Extent extent, std::size_t max_runs,
    const std::function<Result<std::optional<Extent>>(const Extent&)>& next_data) {
  std::vector<Extent> runs;
  while (extent.length != 0 && runs.size() < max_runs) {
    const auto run = next_data(extent);
    TRY(run);
    if (!*run) break;
    runs.push_back(**run);
    extent = {extent.volume, (*run)->end(), extent.end() - (*run)->end()};
  }
  return runs;
}

Original::Original(store::Store& store, std::optional<Lsn> image) {
  read = [&store, image](const Extent& extent, Callback<Result<Bytes>> done) {
    if (!image) return store.read(extent, std::move(done), store::OnBad::kMark);
    on_image(store, *image, reading(extent), std::move(done));
  };
  digests = [&store, image](compare::Pages pages, Callback<Result<compare::Pages>> done) {
    if (!image) return store.blocks().digests(std::move(pages), std::move(done));
    on_image(store, *image, digesting(std::move(pages)), std::move(done));
  };
  read_mended = [&store, marking = read](const Extent& extent, Callback<Result<Bytes>> done) {
    marking(extent, [=, &store, done = std::move(done)](Result<Bytes> data) mutable {
      if (!data || !store::find_mark(extent.volume, extent.offset, *data)) {
        return done(std::move(data));
      }
      store.mend(extent,
                 [=, done = std::move(done)]() mutable { marking(extent, std::move(done)); });
    });
  };
  data_runs = [&store, image](const Extent& extent, std::size_t max_runs,
                              Callback<Result<std::vector<Extent>>> done) {
    if (!image) return store.data_runs(extent, max_runs, std::move(done));
    auto work = [=](store::Image& volumes) {
      return data_runs_of(extent, max_runs,
                          [&](const Extent& rest) { return volumes.next_data(rest); });
    };
    on_image(store, *image, work, std::move(done));
  };
}

}  // namespace tidemark::ship
