#include "history/point_leveller.h"

#include <algorithm>

#include "history/uncompared.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

constexpr Nanos kInterval = 4s;
constexpr Nanos kLongestRest = 2min;
constexpr Nanos kPatience = 10s;

}  // namespace

PointLeveller::PointLeveller(env::Env env, Past& past, Window& window, env::Worker& worker,
                             ShelfLeveller::Copy copy)
    : env_(env),
      past_(past),
      window_(window),
      worker_(worker),
      copy_(std::move(copy)),
      rest_(kInterval),
      timer_(env.loop.timer([this] { look(); })) {
  timer_->set(copy_.is_offered ? 0ns : rest_);
}

void PointLeveller::give_up() {
  regaining_.reset();
  line_.reset();
  timer_->set(rest_);
}

void PointLeveller::look() {
  const std::string partner = copy_.partner();
  if (partner.empty() || !window_.takes_points() || !copy_.present({})) return give_up();
  if (!line_ || line_->node() != partner) line_.emplace(env_, copy_.shard, partner);
  line_->ask({}, {}, kPatience, [this](const Result<Answer>& answer) {
    if (!answer) return give_up();
    partner_ = answer->reply.state();
    unseen_ = partner_.points_size();
    regained_ = 0;
    obstacle_.clear();
    ask_for_next();
  });
}

void PointLeveller::ask_for_next() {
  while (unseen_ > 0 && window_.takes_points() && copy_.may_regain_points_from(partner_)) {
    const proto::Point& point = partner_.points(--unseen_);
    if (!window_.lacks(point) || !is_sound_on(partner_, point)) continue;
    if (!copy_.has_room()) break;
    proto::Request request;
    *request.mutable_pin()->mutable_back_to() = point.cut();
    return line_->ask(request, {}, kPatience, [this](const Result<Answer>& answer) {
      line_->hang_up();  // That ends the view.
      if (!answer) return end_look(answer.error());
      regain(answer->reply.pinned(), answer->reply.volumes());
    });
  }
  if (regained_ > 0) env_.log.info("{}: has regained {} points", copy_.shard, regained_);
  if (!obstacle_.empty()) {
    env_.log.warn("{}: cannot regain some points for now: {}", copy_.shard, obstacle_);
  }
  rest_ = obstacle_.empty() ? kInterval : std::min(2 * rest_, kLongestRest);
  timer_->set(rest_);
}

void PointLeveller::regain(proto::Point point, const undo::PastVolumes& theirs) {
  Regaining::Order order{.shard = copy_.shard, .partner = line_->node()};
  order.spare_bytes = copy_.spare_bytes;
  for (const proto::PastVolume& volume : theirs) {
    const auto own = copy_.as_own(volume);
    if (!own) return end_look({"it lacks volume " + volume.name()});
    *order.about.add_volumes() = *own;
  }
  const std::optional<Lsn> present = copy_.present(partner_);
  if (theirs.empty() || !present || !window_.lacks(point)) return ask_for_next();
  const undo::Hold::Terms terms = terms_of(order.about, undo::Hold::Kind::kPoint);
  const Window::Step* next = window_.next_after(point, order.about.volumes());
  if (next != nullptr && !copy_.doubts(next->point.cut())) {
    for (const proto::Point& there : partner_.points()) {
      if (wire::cut_of(there.cut()) == wire::cut_of(next->point.cut()) &&
          is_sound_on(partner_, there)) {
        order.base_cut = there.cut();
      }
    }
  }
  order.base = copy_.make_view(
      next != nullptr ? past_.log()->hold_like(*next->hold, terms) : past_.hold(*present, terms),
      {});
  *order.about.mutable_point() = std::move(point);
  regaining_.emplace(env_, past_, worker_, std::move(order),
                     std::bind_front(&PointLeveller::on_regained, this));
}

void PointLeveller::on_regained(const Result<undo::Held>& hold) {
  const proto::NamedSnapshot about = regaining_->about();
  regaining_.reset();
  if (!hold) return end_look(hold.error());
  window_.regain({about.point(), about.volumes(), *hold});
  ++regained_;
  ask_for_next();
}

// Each older point would meet the same obstacle, or cost a comparison of its own.
void PointLeveller::end_look(const Error& obstacle) {
  obstacle_ = obstacle.message;
  unseen_ = 0;
  ask_for_next();
}

}  // namespace tidemark::history
