#include "node/tests/copies_rig.h"

#include "admin/move.h"
#include "env/whole_file.h"
#include "restore/restoration.h"
#include "wire/warrant.h"

namespace tidemark::node {

void CopiesRig::start_all() {
  for (const auto& [name, node] : group.file.nodes) group.start(name);
  run_for(8s);
}

void CopiesRig::adopt(const std::string& volume, const std::string& node, const Bytes& content) {
  auto& volumes = group.file.shards.at("s0").volumes;
  auto found = std::ranges::find(volumes, volume, &config::Volume::name);
  if (found == volumes.end()) found = volumes.insert(found, {volume, content.size(), volume});
  found->paths[node] = "/" + volume;
  ASSERT_OK(env::replace_file(group.machine(node).disk(), "/" + volume, content));
}

Bytes CopiesRig::file_on(const std::string& node, const std::string& path) {
  Bytes bytes = blank;
  if (const auto* file = group.machine(node).disk().peek(path)) file->read(0, bytes);
  return bytes;
}

bool CopiesRig::has_set_aside(const std::string& node, const Bytes& content) {
  return std::ranges::any_of(group.machine(node).disk().files(), [&](const std::string& path) {
    return path.contains("/salvage/") && file_on(node, path) == content;
  });
}

void CopiesRig::empty_the_disk_of(const std::string& node) {
  group.machine(node).kill();
  ASSERT_OK(group.machine(node).disk().remove("/data"));
}

Status CopiesRig::write(const std::string& site, const std::string& volume, const Bytes& content) {
  const auto opened = group.open(site, volume);
  TRY(opened);
  TRY(group.desk().await<Status>(
      [&](const auto& done) { (*opened)->write(0, content, true, done); }));
  run_for(1s);
  return {};
}

Bytes CopiesRig::read(const std::string& site, const std::string& volume) {
  const auto opened = group.open(site, volume);
  if (!opened) return opened.error().message;
  const auto content =
      group.desk().await<Result<Bytes>>([&](const auto& done) { (*opened)->read(0, kSize, done); });
  return content ? *content : content.error().message;
}

Status CopiesRig::move_to(const std::string& node) {
  admin::Desk desk = group.desk();
  auto move = admin::plan_move(desk, group.file.nodes.at(node).site, {.names = {"s0"}, .to = node});
  TRY(move);
  TRY(admin::carry_out(desk, *move,
                       {[](const auto&) {}, [](const auto&, const auto&) { return Status{}; }}));
  run_for(3s);
  return {};
}

Status CopiesRig::restore(const std::string& site) {
  auto confirm = [this](const restore::Plan& shown) {
    plan = shown;
    return Status{};
  };
  std::optional<Status> outcome;
  const restore::Restoration restoration(consoles_.at(site)->env(), group.file, site, 0,
                                         {confirm, [&](const Status& end) { outcome = end; }});
  group.world.run_until([&] { return outcome.has_value(); }, 2min);
  return outcome.value_or(fail("the restore hangs"));
}

Status CopiesRig::promote(const std::string& site, std::optional<admin::Image> image) {
  admin::PromotionOptions options{.site = site};
  if (image) options.image = *image;
  std::optional<admin::Promotion> promotion;
  TRY(group.desk().await<Result<wire::Epoch>>([&](const auto& done) {
    promotion.emplace(consoles_.at(site)->env(), group.file, options,
                      admin::Promotion::Events{[](const auto&) { return true; }, done});
  }));
  run_for(3s);
  return {};
}

Status CopiesRig::rejoin(const std::string& site) {
  TRY(group.await(site, [](const auto& status) { return status.role == wire::Role::kDeposed; }));
  admin::proto::Request order;
  order.set_rejoin(group.look(site).epoch.number());
  order.set_rejoin_warrant(*wire::sign_rejoin(group.desk().env().network, order.rejoin(), site));
  TRY(group.desk().order(site, order));
  run_for(10s);
  return {};
}

}  // namespace tidemark::node
