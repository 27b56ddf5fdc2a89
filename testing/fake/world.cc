#include "fake/world.h"

#include "base/check.h"

namespace tidemark::fake {

Machine& World::add(const Process& identity) {
  const auto [machine, is_new] = machines_.try_emplace(identity.machine, *this, identity);
  CHECK(is_new);
  return machine->second;
}

Machine& World::add_machine(const std::string& name, const std::string& site) {
  return add({.machine = name, .site = site});
}

Machine& World::replace_machine(const std::string& name, const std::string& alias) {
  auto old = machines_.extract(name);
  old.key() = alias;
  Machine& replaced = machines_.insert(std::move(old)).position->second;
  replaced.set_alias(alias);
  network_.refresh();
  return add_machine(name, replaced.site());
}

Machine& World::add_operator(const std::string& name, const std::string& site) {
  return add({.machine = name, .site = site, .is_operator = true});
}

}  // namespace tidemark::fake
