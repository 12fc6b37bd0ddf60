//! The stored forms of the API's types, for use as `#[serde(with = "stored")]`.
//!
//! Rows are postcard, which has no field names, so a field added to a type of the API would make
//! every old row unreadable. A row therefore never holds such a type's own encoding. Each
//! conversion names every field, and stops compiling when the API's type changes.

use forklog_core::{Position, SessionId};
use forklog_protocol::Address;
use forklog_protocol::api::{MergePolicy, Owner, Point, Preset};
use forklog_protocol::node::HostRun;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub trait Stored {
    type Form: Serialize + DeserializeOwned;

    fn store(&self) -> Self::Form;

    fn load(form: Self::Form) -> Self;
}

pub fn serialize<T: Stored, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    value.store().serialize(to)
}

pub fn deserialize<'de, T: Stored, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    T::Form::deserialize(from).map(T::load)
}

impl Stored for Point {
    type Form = (SessionId, Position);

    fn store(&self) -> Self::Form {
        (self.session, self.position)
    }

    fn load((session, position): Self::Form) -> Self {
        Self { session, position }
    }
}

impl Stored for Owner {
    type Form = (u32, u32);

    fn store(&self) -> Self::Form {
        (self.uid, self.gid)
    }

    fn load((uid, gid): Self::Form) -> Self {
        Self { uid, gid }
    }
}

impl Stored for Address {
    type Form = String;

    fn store(&self) -> String {
        self.0.to_string()
    }

    fn load(form: String) -> Self {
        Self(form.into())
    }
}

impl Stored for HostRun {
    type Form = (String, u64, String);

    fn store(&self) -> Self::Form {
        (self.name.clone(), self.run, self.address.store())
    }

    fn load((name, run, address): Self::Form) -> Self {
        Self { name, run, address: Address::load(address) }
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredPolicy {
    exclude: Vec<String>,
    keep_target: Vec<String>,
    take_source: Vec<String>,
    lines: bool,
    preset: Option<StoredPreset>,
}

#[derive(Serialize, Deserialize)]
enum StoredPreset {
    Code,
}

impl Stored for MergePolicy {
    type Form = StoredPolicy;

    fn store(&self) -> StoredPolicy {
        let Self { exclude, keep_target, take_source, lines, preset } = self.clone();
        let preset = preset.map(|Preset::Code| StoredPreset::Code);
        StoredPolicy { exclude, keep_target, take_source, lines, preset }
    }

    fn load(form: StoredPolicy) -> Self {
        let StoredPolicy { exclude, keep_target, take_source, lines, preset } = form;
        let preset = preset.map(|StoredPreset::Code| Preset::Code);
        Self { exclude, keep_target, take_source, lines, preset }
    }
}

impl<T: Stored> Stored for Option<T> {
    type Form = Option<T::Form>;

    fn store(&self) -> Self::Form {
        self.as_ref().map(T::store)
    }

    fn load(form: Self::Form) -> Self {
        form.map(T::load)
    }
}

impl<T: Stored> Stored for Vec<T> {
    type Form = Vec<T::Form>;

    fn store(&self) -> Self::Form {
        self.iter().map(T::store).collect()
    }

    fn load(form: Self::Form) -> Self {
        form.into_iter().map(T::load).collect()
    }
}

impl<T: Stored> Stored for Box<T> {
    type Form = T::Form;

    fn store(&self) -> Self::Form {
        T::store(self)
    }

    fn load(form: Self::Form) -> Self {
        Self::new(T::load(form))
    }
}
