#include "history/partner_view.h"

#include "store/block.h"
#include "store/cut_cells.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kPatience = 20s;
constexpr Nanos kIdleTime = 10s;

}  // namespace

std::unique_ptr<PartnerView> PartnerView::of(env::Env env, const std::string& shard,
                                             const std::string& node, proto::Pin pin) {
  return node.empty() ? nullptr : std::make_unique<PartnerView>(env, shard, node, std::move(pin));
}

std::unique_ptr<PartnerView> PartnerView::of_snapshot(env::Env env, const std::string& shard,
                                                      const std::string& node,
                                                      std::uint64_t snapshot) {
  proto::Pin pin;
  pin.set_snapshot(snapshot);
  return snapshot == 0 ? nullptr : of(env, shard, node, std::move(pin));
}

PartnerView::PartnerView(env::Env env, const std::string& shard, const std::string& node,
                         proto::Pin pin)
    : line_(env, shard, node),
      pin_(std::move(pin)),
      step_timer_(env.loop.timer([this] { step(); })),
      idle_timer_(env.loop.timer([this] {
        line_.hang_up();
        is_pinned_ = false;
      })) {}

void PartnerView::read_with(Snapshot& own, const Extent& extent, Callback<Result<Bytes>> done) {
  const Extent cells = store::whole_cells(extent);
  auto trim = [extent, cells, done = std::move(done)](const Result<Bytes>& content) mutable {
    done(content ? content->substr(extent.offset - cells.offset, extent.length) : content);
  };
  own.run(
      cells.length,
      [cells](undo::View& view, store::Image& image) {
        return view.read(image, cells, store::OnBad::kMark);
      },
      lifetime_.guard([this, cells, trim = std::move(trim)](Result<Bytes> marked) mutable {
        marked ? fill_in(cells, std::move(*marked), std::move(trim)) : trim(marked);
      }));
}

void PartnerView::fill_in(const Extent& extent, Bytes content, Callback<Result<Bytes>> done) {
  errands_.push_back({extent, std::move(content), std::move(done)});
  idle_timer_->cancel();
  if (errands_.size() == 1) step_timer_->set(0ns);
}

void PartnerView::step() {
  const Errand& errand = errands_.front();
  const std::uint64_t from = errand.extent.offset + errand.passed;
  const auto marked =
      store::find_mark(errand.extent.volume, from, ByteView(errand.content).substr(errand.passed));
  if (!marked) return end_errand();
  const std::uint64_t offset = std::max(*marked, from);
  const Extent piece{errand.extent.volume, offset,
                     std::min(errand.extent.end() - offset, undo::kTurnBytes)};
  if (is_pinned_) return read(piece);
  proto::Request request;
  *request.mutable_pin() = pin_;
  line_.ask(request, {}, kPatience, [this, piece](const Result<Answer>& answer) {
    is_pinned_ = answer.has_value();
    is_pinned_ ? read(piece) : end_errand();
  });
}

void PartnerView::read(const Extent& piece) {
  proto::Request request;
  request.set_marks_lost_blocks(true);
  *request.mutable_read() = undo::range_of(piece);
  line_.ask(request, {}, kPatience, [this, piece](const Result<Answer>& answer) {
    is_pinned_ = answer && answer->body.size() == piece.length;
    if (!is_pinned_) return end_errand();
    Errand& errand = errands_.front();
    const std::uint64_t begin = piece.offset - errand.extent.offset;
    for (std::uint64_t at = 0; at < piece.length; at += store::kMarkCellBytes) {
      const ByteView own = ByteView(errand.content).substr(begin + at, store::kMarkCellBytes);
      if (!store::find_mark(piece.volume, piece.offset + at, own)) continue;
      answer->body.copy(&errand.content[begin + at], store::kMarkCellBytes, at);
    }
    errand.passed = begin + piece.length;
    step();
  });
}

// `done` comes last, since it may destroy this.
void PartnerView::end_errand() {
  Errand errand = std::move(errands_.front());
  errands_.pop_front();
  errands_.empty() ? idle_timer_->set(kIdleTime) : step_timer_->set(0ns);
  const Status whole =
      store::check_unmarked(errand.extent.volume, errand.extent.offset, errand.content);
  errand.done(whole ? Result<Bytes>(std::move(errand.content)) : std::unexpected(whole.error()));
}

}  // namespace tidemark::history
