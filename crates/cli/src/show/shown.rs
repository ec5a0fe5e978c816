//! A decoded object, and how it is printed.

use serde_json::{Value, json};

/// What is longer than this gets a line for each of its parts.
const MAX_LINE: usize = 80;

pub enum Shown {
    Scalar(Value),
    Text {
        bytes: Vec<u8>,
        is_cut: bool,
    },
    Struct {
        name: String,
        fields: Vec<(String, Shown)>,
    },
    /// The first elements. Their number in all is unknown for a `Map` that has more.
    List {
        count: Option<u64>,
        items: Vec<Shown>,
    },
    /// It has no target if it lies too deep to be followed.
    Pointer {
        addr: u64,
        target: Option<Box<Shown>>,
    },
    /// A pointer into no live block.
    Dangling(u64),
}

impl Shown {
    pub fn bytes(bytes: &[u8]) -> Shown {
        Shown::Scalar(bytes.iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().join(" ").into())
    }

    pub fn record<'a>(name: &str, fields: impl IntoIterator<Item = (&'a str, Shown)>) -> Shown {
        Shown::Struct {
            name: name.into(),
            fields: fields.into_iter().map(|(name, it)| (name.into(), it)).collect(),
        }
    }

    pub fn to_json(&self) -> Value {
        match self {
            Shown::Scalar(value) => value.clone(),
            Shown::Text { bytes, is_cut } => match std::str::from_utf8(bytes) {
                Ok(text) => format!("{text}{}", ellipsis(*is_cut)).into(),
                Err(_) => json!({"escaped": format!("{}{}", bytes.escape_ascii(), ellipsis(*is_cut))}),
            },
            Shown::Struct { fields, .. } => fields.iter().map(|(name, it)| (name, it.to_json())).collect(),
            Shown::List { count, items } => {
                json!({"count": count, "items": items.iter().map(Shown::to_json).collect::<Value>()})
            }
            Shown::Pointer { addr, target: None } => json!({"address": format!("{addr:#x}")}),
            Shown::Pointer { addr, target: Some(target) } => {
                json!({"address": format!("{addr:#x}"), "value": target.to_json()})
            }
            Shown::Dangling(addr) => json!({"address": format!("{addr:#x}"), "dangling": true}),
        }
    }

    pub fn to_text(&self) -> String {
        match self {
            Shown::Scalar(Value::String(text)) => format!("{text:?}"),
            Shown::Scalar(value) => value.to_string(),
            Shown::Text { bytes, is_cut } => match std::str::from_utf8(bytes) {
                Ok(text) => format!("{:?}", text.to_owned() + ellipsis(*is_cut)),
                Err(_) => format!("\"{}{}\"", bytes.escape_ascii(), ellipsis(*is_cut)),
            },
            Shown::Struct { name, fields } => {
                let parts =
                    fields.iter().map(|(name, it)| format!("{}: {}", name.escape_debug(), it.to_text()));
                enclose(format!("{} {{", name.escape_debug()).trim_start(), parts.collect(), "}")
            }
            Shown::List { count, items } => {
                let rest = match count.map(|count| count - items.len() as u64) {
                    Some(0) => None,
                    Some(rest) => Some(format!("... {rest} more")),
                    None => Some("...".into()),
                };
                enclose("[", items.iter().map(Shown::to_text).chain(rest).collect(), "]")
            }
            Shown::Pointer { addr, target: None } => format!("{addr:#x}"),
            Shown::Pointer { addr, target: Some(target) } => format!("{addr:#x} -> {}", target.to_text()),
            Shown::Dangling(addr) => format!("{addr:#x} (in no live block)"),
        }
    }
}

fn ellipsis(is_cut: bool) -> &'static str {
    if is_cut { "..." } else { "" }
}

fn enclose(open: &str, parts: Vec<String>, close: &str) -> String {
    let line = format!("{open}{}{close}", parts.join(", "));
    if line.len() <= MAX_LINE {
        return line;
    }
    format!("{open}\n  {}\n{close}", parts.join("\n").replace('\n', "\n  "))
}
