//! The program that `write-sizes` builds with an earlier release. It fills an empty space with the stored shapes.

mod shapes;

use holdfast::collections::raw::{self, Handle};
use holdfast::{Addr, AsyncSection, Result, Space, block_on, bytemuck};
use shapes::{Kind, ROOT, STRINGS, Shape};

async fn create(section: &mut AsyncSection, shape: Shape) -> Result<Option<Handle>> {
    let Shape { kind, value_bytes, len } = shape;
    Ok(Some(match kind {
        Kind::Array => raw::array::create(section, value_bytes, len).await?,
        Kind::Map { key_bytes: STRINGS, .. } if !cfg!(feature = "strings") => return Ok(None),
        Kind::Map { key_bytes, expected } => {
            raw::map::create(section, key_bytes, value_bytes, expected).await?
        }
        #[cfg(feature = "ordered")]
        Kind::Ordered { key_bytes } => {
            raw::ordered::create(section, key_bytes, value_bytes, raw::ordered::Order::unsigned(1)).await?
        }
        #[cfg(not(feature = "ordered"))]
        Kind::Ordered { .. } => return Ok(None),
        Kind::Queue { shards } => raw::queue::create(section, value_bytes, shards).await?,
    }))
}

/// Returns the handle's words, and how many entries it then has.
async fn fill(section: &mut AsyncSection, shape: Shape) -> Result<[u64; 5]> {
    let Some(handle) = create(section, shape).await? else { return Ok([0; 5]) };
    for number in 0..shape.len {
        let mut value = shape.value(number);
        match shape.kind {
            Kind::Array => section.write(raw::array::locate(&handle, value.len(), number, 1)?, &value)?,
            Kind::Queue { .. } => raw::queue::push(section, &handle, number, &value).await?,
            _ => drop(raw::map::swap(section, &handle, &shape.key(number), &mut value).await?),
        }
    }
    let mut len = shape.len;
    if let Kind::Queue { .. } = shape.kind {
        len = (raw::queue::walk(section, &handle).await?.entries.len() / (8 + shape.value_bytes)) as u64;
    }
    let [a, b, c, d] = bytemuck::cast(handle);
    Ok([a, b, c, d, len])
}

fn main() -> Result<()> {
    let space = Space::attach("cluster.toml")?;
    space.set_timeout(std::time::Duration::from_secs(120));
    let mut words = Vec::new();
    for shape in shapes::stored() {
        words.extend(space.run(|section| block_on(fill(section.as_async(), shape)))?);
    }
    space.run(|section| {
        let addr = section.alloc(size_of_val(&words[..]), Addr(0))?;
        section.write(addr, bytemuck::cast_slice(&words))?;
        section.root_set(ROOT, addr)
    })
}
