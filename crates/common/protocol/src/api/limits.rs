//! What a session's containers may use, and what they run on.

use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

use forklog_core::{Error, Result};
use ipnet::{IpNet, Ipv4Net};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use utoipa::openapi::{RefOr, Schema, Type, schema};

/// Clouds serve credentials here, so no container or sandbox can reach it.
pub const LINK_LOCAL: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(169, 254, 0, 0), 16);
/// A list is copied into each child of a fork, and becomes routes in each container.
const CIDRS_MAX: usize = 32;
const NAME_BYTES_MAX: usize = 64;

/// What a session's containers may use, and what they run on. Whatever a request leaves out is the
/// parent's, or else the cluster's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How many cores' worth of time, from 0.01 up.
    #[schema(value_type = Option<f64>)]
    pub cpus: Option<Cpus>,
    /// In bytes. A request may give a size such as `512m` or `4GiB` instead.
    #[schema(inline)]
    pub memory: Option<Memory>,
    /// `none`, `out`, or the IPv4 networks that may be reached, as in `10.1.0.0/16,192.0.2.7/32`.
    #[schema(value_type = Option<String>)]
    pub network: Option<Network>,
    /// The file name of the host's OCI runtime, such as `runc`.
    pub runtime: Option<String>,
    /// The host's architecture as images name it, such as `amd64`.
    pub architecture: Option<String>,
    /// Whether the session's files can be reached only through its container. An answer leaves it
    /// out for a session that nobody has sealed or unsealed, which is not sealed.
    pub sealed: Option<bool>,
    /// What a sealed session's container works on. An answer leaves it out if nobody has chosen, which
    /// means `fuse`.
    #[schema(inline)]
    pub file_system: Option<FileSystem>,
    /// The most processes and threads. Nobody asks for it, and any host can give it. Clients do not
    /// see it, so it goes at the end of each row and message that carries it.
    #[serde(skip)]
    pub processes: Option<u32>,
}

/// JSON has a limit that came after release 0.7 only if it is set. That keeps the hashes by which stored
/// keys are matched, and older clients refuse a field that they do not know. Postcard names no fields,
/// so it must have them all.
impl Serialize for Limits {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self {
            cpus,
            memory,
            network,
            runtime,
            architecture,
            sealed,
            file_system,
            processes: _,
        } = self;
        let has_sealed = sealed.is_some() || !to.is_human_readable();
        let has_file_system = file_system.is_some() || !to.is_human_readable();
        let count = 5 + usize::from(has_sealed) + usize::from(has_file_system);
        let mut fields = to.serialize_struct("Limits", count)?;
        fields.serialize_field("cpus", cpus)?;
        fields.serialize_field("memory", memory)?;
        fields.serialize_field("network", network)?;
        fields.serialize_field("runtime", runtime)?;
        fields.serialize_field("architecture", architecture)?;
        if has_sealed {
            fields.serialize_field("sealed", sealed)?;
        }
        if has_file_system {
            fields.serialize_field("file_system", file_system)?;
        }
        fields.end()
    }
}

impl Limits {
    /// Leaving empty limits out of a request keeps its hash, by which stored keys are matched.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed == Some(true)
    }

    pub fn is_on_overlay(&self) -> bool {
        self.is_sealed() && self.file_system == Some(FileSystem::Overlay)
    }

    pub fn is_complete(&self) -> bool {
        let Self { cpus, memory, network, runtime, architecture, .. } = self;
        cpus.and(*memory).and(network.as_ref()).and(runtime.as_ref()).is_some()
            && architecture.is_some()
    }

    /// These limits, with whatever they leave out taken from `rest`.
    #[must_use]
    pub fn or(self, rest: &Self) -> Self {
        Self {
            cpus: self.cpus.or(rest.cpus),
            memory: self.memory.or(rest.memory),
            network: self.network.or_else(|| rest.network.clone()),
            runtime: self.runtime.or_else(|| rest.runtime.clone()),
            architecture: self.architecture.or_else(|| rest.architecture.clone()),
            sealed: self.sealed.or(rest.sealed),
            file_system: self.file_system.or(rest.file_system),
            processes: self.processes.or(rest.processes),
        }
    }

    /// The other fields were checked when they were parsed.
    pub fn check(&self) -> Result<()> {
        let is_plain = |name: &&String| {
            (1..=NAME_BYTES_MAX).contains(&name.len())
                && !name.contains(|it: char| it == '/' || it.is_control())
        };
        match self.runtime.iter().chain(&self.architecture).find(|name| !is_plain(name)) {
            Some(name) => Err(Error::invalid(format!("{name:?} names no runtime or architecture"))
                .with_hint("write a name such as runc, or amd64")),
            None => Ok(()),
        }
    }

    /// The part of these limits that a host whose maxima are `most` cannot give.
    #[must_use]
    pub fn beyond(&self, most: &Self) -> Self {
        let is_offline = most.network != Some(Network::Out);
        Self {
            cpus: self.cpus.filter(|it| Some(*it) > most.cpus),
            memory: self.memory.filter(|it| Some(*it) > most.memory),
            network: self.network.clone().filter(|it| is_offline && *it != Network::None),
            runtime: self.runtime.clone().filter(|_| self.runtime != most.runtime),
            architecture: (self.architecture.clone())
                .filter(|_| self.architecture != most.architecture),
            sealed: None,
            file_system: (self.file_system)
                .filter(|_| self.is_on_overlay() && self.file_system != most.file_system),
            processes: None,
        }
    }
}

/// As in `cpus=2 memory=4GiB`.
impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = [
            self.cpus.map(|it| format!("cpus={it}")),
            self.memory.map(|it| format!("memory={it}")),
            self.network.as_ref().map(|it| format!("network={it}")),
            self.runtime.as_ref().map(|it| format!("runtime={it}")),
            self.architecture.as_ref().map(|it| format!("architecture={it}")),
            self.sealed.map(|it| format!("sealed={it}")),
            self.file_system.map(|it| format!("file-system={it}")),
        ];
        f.write_str(&Vec::from_iter(fields.into_iter().flatten()).join(" "))
    }
}

/// The data path between a container's programs and its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FileSystem {
    /// A mount for each lease, which hears of every change as it is made.
    Fuse,
    /// The kernel's overlayfs, in whose upper layer each save finds the changes.
    ///
    /// Programs run on it about as fast as under Docker, and siblings share their cached pages. It is no
    /// default, since a database is slower on it than on `fuse`, and nothing tells ahead whether a session
    /// will use one. Choose it for rollouts that build and test. See `journal/overlay-conditions.md`.
    Overlay,
}

impl FromStr for FileSystem {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "fuse" => Ok(Self::Fuse),
            "overlay" => Ok(Self::Overlay),
            _ => Err(Error::invalid(format!("the file system is overlay or fuse, not {text:?}"))),
        }
    }
}

impl fmt::Display for FileSystem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Fuse => "fuse",
            Self::Overlay => "overlay",
        })
    }
}

/// A share of the processor's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Cpus {
    pub thousandths: u32,
}

impl Cpus {
    pub const fn whole(cores: u32) -> Self {
        Self { thousandths: cores * 1000 }
    }

    fn malformed(text: impl fmt::Display) -> Error {
        Error::invalid(format!("the number of cpus is from 0.01 to 100000, not {text}"))
    }
}

impl TryFrom<f64> for Cpus {
    type Error = Error;

    fn try_from(cores: f64) -> Result<Self> {
        // The kernel's least quota is 1 ms in each period of 100 ms.
        match (0.01..=100_000.0).contains(&cores) {
            true => Ok(Self { thousandths: (cores * 1000.0).round() as u32 }),
            false => Err(Self::malformed(cores)),
        }
    }
}

impl From<Cpus> for f64 {
    fn from(cpus: Cpus) -> Self {
        Self::from(cpus.thousandths) / 1000.0
    }
}

impl FromStr for Cpus {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.parse::<f64>().map_err(|_| Self::malformed(format_args!("{text:?}")))?.try_into()
    }
}

impl fmt::Display for Cpus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(transparent)]
pub struct Memory {
    pub bytes: u64,
}

impl Memory {
    /// A runtime cannot start a container in much less.
    const MIN: Self = Self::mebibytes(16);
    /// JavaScript reads every size up to this one exactly.
    const MAX: Self = Self { bytes: 1 << 50 };

    pub const fn mebibytes(count: u32) -> Self {
        Self { bytes: (count as u64) << 20 }
    }

    fn checked(self) -> Result<Self> {
        if !(Self::MIN..=Self::MAX).contains(&self) {
            let (least, most) = (Self::MIN, Self::MAX);
            let message = format!("memory is from {least} to {most}, not {} bytes", self.bytes);
            return Err(Error::invalid(message).with_hint("give it a unit, as in 512m or 4g"));
        }
        Ok(self)
    }
}

/// Every unit is a power of 1,024, as it is for Docker.
impl FromStr for Memory {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let malformed = |_| Error::invalid(format!("{text:?} is not a size, such as 512m or 4g"));
        let bytes = parse_size::Config::new().with_binary().parse_size(text).map_err(malformed)?;
        Self { bytes }.checked()
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [(50, "PiB"), (40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")];
        let exact = units.into_iter().find(|(shift, _)| self.bytes.trailing_zeros() >= *shift);
        let (shift, unit) = exact.unwrap_or((0, "B"));
        write!(f, "{}{unit}", self.bytes >> shift)
    }
}

impl<'de> Deserialize<'de> for Memory {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(
            untagged,
            expecting = "memory is a whole number of bytes, or a size such as \"4g\""
        )]
        enum Given {
            Bytes(u64),
            Size(String),
        }
        let given = match from.is_human_readable() {
            true => Given::deserialize(from)?,
            false => Given::Bytes(u64::deserialize(from)?),
        };
        match given {
            Given::Bytes(bytes) => Self { bytes }.checked(),
            Given::Size(text) => text.parse(),
        }
        .map_err(serde::de::Error::custom)
    }
}

impl utoipa::PartialSchema for Memory {
    fn schema() -> RefOr<Schema> {
        let types = schema::SchemaType::from_iter([Type::Integer, Type::String]);
        schema::ObjectBuilder::new().schema_type(types).into()
    }
}

impl ToSchema for Memory {}

/// Where a container may connect to, apart from its own loopback.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Network {
    None,
    /// `0.0.0.0/0` in it stands for [`Out`](Self::Out), and is written so beside others.
    Only(Vec<Ipv4Net>),
    /// Whatever its host can reach, but for the host's own addresses and clouds' metadata services.
    Out,
}

impl FromStr for Network {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.trim() {
            "none" => Ok(Self::None),
            "out" => Ok(Self::Out),
            list if list.split(',').count() > CIDRS_MAX => {
                Err(Error::invalid(format!("a network lists at most {CIDRS_MAX} CIDRs")))
            }
            list => {
                list.split(',').map(|it| cidr(it.trim())).collect::<Result<_>>().map(Self::Only)
            }
        }
    }
}

/// A bare address stands for itself alone.
fn cidr(text: &str) -> Result<Ipv4Net> {
    if text == "out" {
        return Ok(Ipv4Net::default());
    }
    let fault = match text.parse().or_else(|_| text.parse::<std::net::IpAddr>().map(IpNet::from)) {
        Ok(IpNet::V4(net)) if LINK_LOCAL.contains(&net) => "is link-local, which is never reached",
        // Rounding it down would open a whole network where one address may have been meant.
        Ok(IpNet::V4(net)) if net != net.trunc() => "has bits set past its prefix",
        Ok(IpNet::V4(net)) => return Ok(net),
        Ok(IpNet::V6(_)) => "is IPv6, which containers do not have",
        Err(_) => "is not a CIDR",
    };
    Err(Error::invalid(format!("the network {text:?} {fault}"))
        .with_hint("write none, out, or a list such as 10.1.0.0/16,192.0.2.7/32"))
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::None => f.write_str("none"),
            Self::Out => f.write_str("out"),
            Self::Only(list) => {
                let name = |net: &Ipv4Net| match net.prefix_len() {
                    0 if list.len() > 1 => "out".to_owned(),
                    _ => net.to_string(),
                };
                f.write_str(&Vec::from_iter(list.iter().map(name)).join(","))
            }
        }
    }
}

impl TryFrom<String> for Network {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Network> for String {
    fn from(network: Network) -> Self {
        network.to_string()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Wire;

    #[test]
    fn limits_are_read_as_people_write_them_and_survive_both_wires() {
        for memory in [json!(1536 << 20), json!("1.5g"), json!("1536 MB"), json!("1.5GiB")] {
            let given = json!({ "cpus": 0.25, "memory": memory, "network": "10.0.0.0/8, 1.2.3.4" });
            let limits: Limits = serde_json::from_value(given).unwrap();
            assert_eq!(
                limits.to_string(),
                "cpus=0.25 memory=1536MiB network=10.0.0.0/8,1.2.3.4/32"
            );
            for wire in [Wire::Json, Wire::Binary] {
                assert_eq!(wire.decode(&wire.encode(&limits)).as_ref(), Ok(&limits));
            }
        }
    }

    #[test]
    fn sealed_survives_both_wires_and_is_in_json_only_if_it_is_set() {
        for sealed in [None, Some(false), Some(true)] {
            let limits = Limits { sealed, ..Limits::default() };
            for wire in [Wire::Json, Wire::Binary] {
                let sent = (limits.clone(), 7_u8);
                assert_eq!(wire.decode(&wire.encode(&sent)).as_ref(), Ok(&sent));
            }
            assert_eq!(json!(limits).get("sealed"), sealed.map(|it| json!(it)).as_ref());
        }
    }

    #[test]
    fn the_way_out_can_be_listed_beside_other_networks() {
        for text in ["out", "0.0.0.0/0", "out,10.0.0.5/32"] {
            assert_eq!(text.parse::<Network>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn a_limit_that_could_not_be_kept_is_refused_with_its_cause() {
        let long = ["10.0.0.0/8"; CIDRS_MAX + 1].join(",");
        for (given, cause) in [
            (json!({ "cpus": 0 }), "from 0.01"),
            (json!({ "cpus": -1 }), "from 0.01"),
            (json!({ "memory": 512 }), "not 512 bytes"),
            (json!({ "memory": -1 }), "whole number"),
            (json!({ "memory": "lots" }), "not a size"),
            (json!({ "network": "" }), "not a CIDR"),
            (json!({ "network": "none,10.0.0.0/8" }), "not a CIDR"),
            (json!({ "network": "169.254.1.0/24" }), "link-local"),
            (json!({ "network": "10.1.2.3/8" }), "past its prefix"),
            (json!({ "network": "2001:db8::/32" }), "IPv6"),
            (json!({ "network": long }), "at most"),
            (json!({ "cores": 1 }), "unknown field"),
        ] {
            let error = serde_json::from_value::<Limits>(given).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
        assert!("nan".parse::<Cpus>().is_err());
    }
}
