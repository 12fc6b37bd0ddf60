//! The stored forms of the API's types, for use as `#[serde(with = "stored")]`.
//!
//! Rows are postcard, which has no field names, so a field added to a type of the API would make
//! every old row unreadable. A row therefore never holds such a type's own encoding. Each
//! conversion names every field, and stops compiling when the API's type changes.

use forklog_core::{Position, SessionId};
use forklog_protocol::Address;
use forklog_protocol::api::{
    Cpus, FileSystem, Limits, Memory, MergePolicy, Network, Owner, Point, Preset,
};
use forklog_protocol::node::HostRun;
use ipnet::Ipv4Net;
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

/// A field that a row has gained, for use as `#[serde(with = "stored::added")]`.
///
/// It must come after all the row's earlier fields, and the row must not be part of another, since
/// an old row is recognised by ending where the field would start. Such a row reads as the field's
/// default, which must therefore mean what the old rows meant. The field is stored as an option, and
/// its default as `None`, so any number of them may follow each other.
pub mod added {
    use std::fmt;
    use std::marker::PhantomData;

    use serde::de::{Error, SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        Some(value).filter(|it| **it != T::default()).serialize(to)
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        from.deserialize_tuple(2, Field(PhantomData))
    }

    struct Field<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de> + Default> Visitor<'de> for Field<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an option, or the end of the row")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
            // Reading one byte fails only at the end of the row. Any later failure is damage.
            match parts.next_element::<u8>() {
                Err(_) | Ok(None | Some(0)) => Ok(T::default()),
                Ok(Some(1)) => parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self)),
                Ok(Some(tag)) => Err(Error::custom(format_args!("{tag} is no tag of an option"))),
            }
        }
    }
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

#[derive(Serialize, Deserialize)]
pub struct StoredLimits {
    cpu_thousandths: Option<u32>,
    memory_bytes: Option<u64>,
    network: Option<StoredNetwork>,
    runtime: Option<String>,
    architecture: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum StoredNetwork {
    None,
    Out,
    /// Each network's address, and the length of its prefix.
    Only(Vec<([u8; 4], u8)>),
}

impl Stored for Limits {
    type Form = StoredLimits;

    fn store(&self) -> StoredLimits {
        let Self { cpus, memory, network, runtime, architecture, .. } = self.clone();
        let network = network.map(|network| match network {
            Network::None => StoredNetwork::None,
            Network::Out => StoredNetwork::Out,
            Network::Only(list) => StoredNetwork::Only(
                list.iter().map(|net| (net.addr().octets(), net.prefix_len())).collect(),
            ),
        });
        let cpu_thousandths = cpus.map(|Cpus { thousandths }| thousandths);
        let memory_bytes = memory.map(|Memory { bytes }| bytes);
        StoredLimits { cpu_thousandths, memory_bytes, network, runtime, architecture }
    }

    fn load(form: StoredLimits) -> Self {
        let StoredLimits { cpu_thousandths, memory_bytes, network, runtime, architecture } = form;
        let net = |(address, prefix): ([u8; 4], u8)| Ipv4Net::new(address.into(), prefix).ok();
        let network = network.map(|network| match network {
            StoredNetwork::None => Network::None,
            StoredNetwork::Out => Network::Out,
            StoredNetwork::Only(list) => Network::Only(list.into_iter().filter_map(net).collect()),
        });
        let cpus = cpu_thousandths.map(|thousandths| Cpus { thousandths });
        let memory = memory_bytes.map(|bytes| Memory { bytes });
        Self { cpus, memory, network, runtime, architecture, ..Self::default() }
    }
}

/// The limits that version 6 added. A row has them after its [`StoredLimits`], which cannot grow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AddedLimits {
    sealed: Option<bool>,
    is_on_overlay: Option<bool>,
}

impl AddedLimits {
    pub fn of(limits: &Limits) -> Self {
        let is_on_overlay = limits.file_system.map(|it| it == FileSystem::Overlay);
        Self { sealed: limits.sealed, is_on_overlay }
    }

    pub fn add_to(self, limits: Limits) -> Limits {
        let Self { sealed, is_on_overlay } = self;
        let file_system =
            is_on_overlay.map(|it| if it { FileSystem::Overlay } else { FileSystem::Fuse });
        Limits { sealed, file_system, ..limits }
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
