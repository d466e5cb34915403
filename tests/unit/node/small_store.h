// A Store whose clock, keepers and drives do only what a test has them do.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "node/store/pinning.h"
#include "node/store/spare_offers.h"
#include "server_keys.h"
#include "storage/fake_drive.h"

namespace rangewell::node {

class SmallStore : public testing::Test {
 protected:
  static constexpr char kKeeper[] = "keeper:1";

  void Start(uint64_t memory, access::CredentialsPtr credentials = nullptr) {
    arena_ = std::move(*Arena::Reserve(memory, std::move(credentials)));
    store_.emplace(arena_, Store::Hooks{.on_loss = [] {},
                                        .on_wanted = [](const Version&) {},
                                        .now = [this] { return now_; },
                                        .on_offer = [](const std::string&) {},
                                        .trim_heap = [] { return size_t{0}; },
                                        .on_earlier_expiry = [this] { sweep_due_ = true; }});
  }

  void StartWithSecret(uint64_t memory) {
    Start(memory, std::make_shared<access::Credentials>(ServerKeys()));
  }

  void AddDrive(uint64_t bytes) {
    drive_ = std::make_shared<storage::FakeDrive>(bytes);
    store_->AddDrives({{drive_}, 1e9}, /*log_id=*/1);
  }

  // The keeper says yes to all that it has been asked, and the drive does all that it has been given.
  void LetOthersAct() {
    for (std::vector<Spare> asked; has_spares_ && !(asked = store_->spares().TakeOffers(kKeeper)).empty();) {
      std::set<Version> kept;
      for (const Spare& spare : asked) kept.insert(spare.version);
      store_->spares().Shed(kKeeper, kept, kNever);
    }
    while (drive_ && !drive_->pending.empty()) drive_->Run();
  }

  void RunDriveButForWrites() {
    const auto writes = [](const storage::Drive::Transfer& one) {
      return one.direction != storage::Drive::Transfer::kRead;
    };
    for (size_t i = 0; i < drive_->pending.size();) {
      if (std::ranges::any_of(drive_->pending[i].first, writes)) {
        ++i;
      } else {
        drive_->RunOne(i);
      }
    }
  }

  // Nothing if it found no room.
  std::optional<Version> Write(const std::string& name_space, uint64_t size,
                               Arrival::Cause cause = Arrival::kPut) {
    const std::string key = fmt::format("{}/{}", name_space, ++written_);
    const Version version = NewVersion(key, {0, Scramble(written_)});
    const ObjectRef object = store_->Begin(key, version, size, cause);
    if (!object) return std::nullopt;
    Store::Awaited awaited{.may_await_keepers = true, .may_await_saves_until = kNever};
    for (int waits = 0; !store_->Grow(version, *object, size, cause, &awaited); ++waits) {
      if (waits == 1000 || !(awaited.keepers || awaited.saves)) {
        store_->Withdraw(version, object);
        return std::nullopt;
      }
      LetOthersAct();
    }
    std::vector<uint32_t> checksums(object->parts().count());
    for (size_t part = 0; part < checksums.size(); ++part) checksums[part] = object->Mark(part);
    const Manifest::Ptr manifest = Manifest::Make(size, checksums, attributes_);
    RW_CHECK(store_->Seal(version, *object, manifest) &&
             store_->Publish(key, version, manifest->Digest(), {}));
    now_ += 1us;
    return version;
  }

  Version Put(uint64_t size, const std::string& name_space = "space") {
    const std::optional<Version> version = Write(name_space, size);
    RW_CHECK(version.has_value());
    LetOthersAct();
    return version.value_or(Version());
  }

  void MakeSpare(const Version& version) { has_spares_ |= store_->spares().MakeSpare(version, kKeeper); }
  void Pin(const Version& version, Duration span) { store_->pinning().PinFor(version, span, std::nullopt); }
  bool Has(const Version& version) const { return store_->Find(version).has_value(); }
  StoreStats stats() const { return store_->stats(); }

  Time now_;
  std::string attributes_;
  bool sweep_due_ = false;
  bool has_spares_ = false;
  uint64_t written_ = 0;
  std::shared_ptr<storage::FakeDrive> drive_;
  std::shared_ptr<Arena> arena_;
  std::optional<Store> store_;
};

}  // namespace rangewell::node
