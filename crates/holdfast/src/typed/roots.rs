//! Typed roots: a name for an address, with the tag and the layout of the type that lies there.
//!
//! The layout's JSON lies in a block of the heap, and its hash beside the root's address. A program whose own JSON has
//! that hash reads nothing more. Any other reads the block and compares the two, once for each attachment.

use std::any::TypeId;
use std::cell::RefCell;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::early_records::is_early_record;
use crate::heap::memory::len_of;
use crate::heap::roots::{self, RootValue, StoredLayout};
use crate::heap::survey;
use crate::layout::{Layout, MAX_LAYOUT_BYTES};
use crate::space::OneCall;
use crate::{Addr, AsyncSection, Error, Plain, Ptr, Result, Section, block_on};

/// A type as a binding for another language names it.
#[derive(Clone, Copy, Debug)]
pub struct RootType<'a> {
    /// Two types differ if both have a tag and those differ. 0 is none.
    pub tag: u64,
    /// Its [`Layout`], as JSON.
    pub layout: &'a [u8],
}

/// What a Rust type's [`RootType`] borrows from.
#[derive(Clone)]
struct Described {
    tag: u64,
    json: Arc<[u8]>,
}

impl Described {
    /// Kept for each thread, since a lock could be held across a fork.
    fn of<T: Plain>() -> Described {
        thread_local! {
            static KNOWN: RefCell<FxHashMap<TypeId, Described>> = RefCell::default();
        }
        let make = || {
            let layout = Layout::of::<T>();
            // A shape changes with each new field.
            let tag = if layout.has_spare() { 0 } else { T::SHAPE };
            Described { tag, json: layout.to_json().as_bytes().into() }
        };
        let known =
            KNOWN.try_with(|known| known.borrow_mut().entry(TypeId::of::<T>()).or_insert_with(make).clone());
        known.unwrap_or_else(|_| make())
    }

    fn root_type(&self) -> RootType<'_> {
        RootType { tag: self.tag, layout: &self.json }
    }
}

/// Neither is it guessed nor does opening record it, since the first program to come may be one whose types have changed.
fn lacks_layout(name: &[u8]) -> Error {
    Error::Invalid(format!(
        "the root \"{}\" has no layout, so its type is not known: call record_layout for it once, from a program that has \
         the types that stored it. See docs/guides/changing-types.md",
        String::from_utf8_lossy(name)
    ))
}

/// A program's own text is stored where it says all, since its hash then spares that program the comparison.
fn json_of(merged: Option<Layout>, own: &[u8]) -> Vec<u8> {
    merged.map_or_else(|| own.to_vec(), |layout| layout.to_json().into_bytes())
}

impl Section {
    /// The named root, if it is set. It is an error if it was set as another type, or if any type that can be reached
    /// from it has changed since. So is a root that has no layout: see [`record_layout`](Section::record_layout).
    pub fn root<T: Plain>(&mut self, name: &str) -> Result<Option<Ptr<T>>> {
        block_on(self.as_async().root(name))
    }

    /// Like [`root`](Section::root), but a root of another type is `None`, and no error. This is how a migration
    /// learns how far it has got. So it does not guess: a root that has no layout is an error.
    pub fn root_if<T: Plain>(&mut self, name: &str) -> Result<Option<Ptr<T>>> {
        block_on(self.as_async().root_if(name))
    }

    /// Sets the named root, and records its type in place of any other.
    ///
    /// Null unsets it, but the name keeps its 512 bytes. [`Section::root_set`] with null removes those too.
    pub fn set_root<T: Plain>(&mut self, name: &str, ptr: Ptr<T>) -> Result<()> {
        block_on(self.as_async().set_root(name, ptr))
    }

    /// The named root. If it is not set, it is set to a new value that `make` gives.
    pub fn root_or_create<T: Plain>(
        &mut self,
        name: &str,
        make: impl FnOnce(&mut Section) -> Result<T>,
    ) -> Result<Ptr<T>> {
        if let Some(ptr) = self.root(name)? {
            return Ok(ptr);
        }
        let value = make(self)?;
        let ptr = self.create(&value)?;
        self.set_root(name, ptr).map(|()| ptr)
    }

    /// Gives `T`'s layout to a root that has none, because C or release 0.1.0 set it. `T` must agree with any tag or layout
    /// that the root has, and fit in its block. Beyond that, it takes the program's word that these are the types that wrote the data.
    ///
    /// It also records the fields that `T` has named in [spare](crate::Spare) bytes. To repeat it does no harm.
    pub fn record_layout<T: Plain>(&mut self, name: &str) -> Result<()> {
        block_on(self.as_async().record_layout::<T>(name))
    }

    /// Undoes [`record_layout`](Section::record_layout). The root keeps its address and its tag.
    pub fn forget_layout(&mut self, name: impl AsRef<[u8]>) -> Result<()> {
        block_on(self.as_async().forget_layout(name))
    }

    /// The layout that is stored with a root, if it has one.
    pub fn root_layout(&mut self, name: impl AsRef<[u8]>) -> Result<Option<Layout>> {
        block_on(self.as_async().root_layout(name))
    }
}

/// Each of these does what [`Section`]'s method of the same name does.
impl AsyncSection {
    /// None if the name is not set. Fails if it was set as another type.
    pub async fn root<T: Plain>(&mut self, name: &str) -> Result<Option<Ptr<T>>> {
        let addr = self.root_get_typed(name.as_bytes(), Described::of::<T>().root_type()).await?;
        Ok(Ptr::at(addr).non_null())
    }

    /// None if the name is not set, or was set as another type.
    pub async fn root_if<T: Plain>(&mut self, name: &str) -> Result<Option<Ptr<T>>> {
        let addr = self.root_get_if(name.as_bytes(), Described::of::<T>().root_type()).await?;
        Ok(Ptr::at(addr).non_null())
    }

    /// Stores the pointer under a name, with `T`'s layout, so that asking for another type fails.
    pub async fn set_root<T: Plain>(&mut self, name: &str, ptr: Ptr<T>) -> Result<()> {
        self.root_set_typed(name.as_bytes(), ptr.addr(), Described::of::<T>().root_type()).await
    }

    /// The root of this name. If there is none, `make` gives the value, which is allocated and named in this
    /// same try.
    pub async fn root_or_create<T: Plain>(
        &mut self,
        name: &str,
        make: impl AsyncFnOnce(&mut AsyncSection) -> Result<T>,
    ) -> Result<Ptr<T>> {
        if let Some(ptr) = self.root(name).await? {
            return Ok(ptr);
        }
        let value = make(self).await?;
        let ptr = self.create(&value).await?;
        self.set_root(name, ptr).await.map(|()| ptr)
    }

    /// Gives `T`'s layout to a root, unless that shows another type.
    pub async fn record_layout<T: Plain>(&mut self, name: &str) -> Result<()> {
        self.root_record_layout(name.as_bytes(), Described::of::<T>().root_type()).await
    }

    /// Takes a root's layout away.
    pub async fn forget_layout(&mut self, name: impl AsRef<[u8]>) -> Result<()> {
        self.root_set_layout(name.as_ref(), None).await
    }

    /// None if the root is not set, or has no layout.
    pub async fn root_layout(&mut self, name: impl AsRef<[u8]>) -> Result<Option<Layout>> {
        self.root_get_layout(name.as_ref()).await?.map(|json| self.parse_layout(&json)).transpose()
    }
}

/// The same for bindings, whose layouts are JSON.
impl AsyncSection {
    /// A root's address, or null. If it was set as another type, the inner error says so, and the try goes on.
    /// One that has no layout fails the try: it may well be of this type, and a program that is told otherwise may replace it.
    pub async fn root_match(&mut self, name: &[u8], wanted: RootType<'_>) -> Result<Result<Addr>> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        section.require_own_names(name, wanted.layout)?;
        let root = section.root_value(name).await?;
        if root.addr == 0 {
            return Ok(Ok(Addr::NULL));
        }
        let Some(stored) = root.layout else { return Err(section.refuse_by_reads(lacks_layout(name)).await) };
        let compared = section.compare_root(name, root, wanted).await?;
        if compared.is_ok() {
            section.require_stored_names(name, stored).await?;
            section.require_recorded(name, stored, wanted.layout).await?;
        }
        Ok(compared)
    }

    async fn compare_root(
        &mut self,
        name: &[u8],
        root: RootValue,
        wanted: RootType<'_>,
    ) -> Result<Result<Addr>> {
        let tags_agree = root.tag == 0 || wanted.tag == 0 || root.tag == wanted.tag;
        let difference = match self.layout_difference(name, root, wanted.layout).await? {
            Some(difference) => difference,
            None if tags_agree => match self.overrun(root, wanted.layout).await? {
                Some(overrun) => overrun,
                None => return Ok(Ok(Addr(root.addr))),
            },
            None => "its name, its fields or its holdfast_tag differ".into(),
        };
        Ok(Err(Error::Invalid(format!(
            "the root \"{}\" was set as another type than {}: {difference}. Use the types that stored it, or migrate \
             the data as docs/guides/changing-types.md shows",
            String::from_utf8_lossy(name),
            self.parse_layout(wanted.layout)?.spell(Layout::ROOT)
        ))))
    }

    /// A root's address, or null. Fails if it was set as another type.
    pub async fn root_get_typed(&mut self, name: &[u8], wanted: RootType<'_>) -> Result<Addr> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        match section.root_match(name, wanted).await? {
            Ok(addr) => Ok(addr),
            Err(error) => Err(section.refuse_by_reads(error).await),
        }
    }

    /// See [`Section::root_if`].
    pub async fn root_get_if(&mut self, name: &[u8], wanted: RootType<'_>) -> Result<Addr> {
        Ok(self.root_match(name, wanted).await?.unwrap_or(Addr::NULL))
    }

    /// See [`Section::set_root`].
    pub async fn root_set_typed(&mut self, name: &[u8], addr: Addr, to: RootType<'_>) -> Result<()> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        section.require_own_names(name, to.layout)?;
        let old = section.root_value(name).await?;
        let (tag, layout) = if addr.is_null() {
            (to.tag, None)
        } else if old.layout.is_some() && section.layout_difference(name, old, to.layout).await?.is_none() {
            // A program that has no tag, as Python never does, says nothing against the stored one.
            (if to.tag == 0 { old.tag } else { to.tag }, section.add_news(name, old, to.layout).await?)
        } else {
            let ours = section.parse_layout(to.layout)?;
            let merged = section.with_early_record(name, &ours).await?;
            let has_merged = merged.is_some();
            let json = json_of(merged, to.layout);
            let stored = section.store_layout(name, &json).await?;
            if has_merged {
                // The recorded fields may have left no spare bytes, though this program has some.
                section.keep_layout(&json, true).await?;
            }
            (to.tag, Some(stored))
        };
        section.replace_root(name, old, RootValue { addr: addr.0, tag, layout }).await
    }

    /// See [`Section::record_layout`].
    pub async fn root_record_layout(&mut self, name: &[u8], of: RootType<'_>) -> Result<()> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        section.require_own_names(name, of.layout)?;
        let root = section.root_value(name).await?;
        if root.addr != 0
            && let Err(error) = section.compare_root(name, root, of).await?
        {
            return Err(section.refuse_by_reads(error).await);
        }
        let ours = section.parse_layout(of.layout)?;
        let mut stored = None;
        if let Some(layout) = root.layout {
            let json = section.require_layout(name, layout).await?;
            stored = Some(section.parse_layout(&json)?);
        }
        if !ours.has_spare() && !stored.as_ref().is_some_and(Layout::has_spare) {
            // The program's word counts where the two differ, as in a struct's name. What only the root knows stays.
            let merged = stored.filter(|_| root.addr != 0).and_then(|it| ours.with_news_and_names_of(&it));
            return section.root_set_layout(name, Some(&json_of(merged, of.layout))).await;
        }
        section.check_may_set_root()?;
        section.record_for_later(name, &ours).await?;
        if root.addr == 0 {
            return Ok(());
        }
        // Other builds' fields must stay on record.
        let layout = match section.add_news(name, root, of.layout).await? {
            Some(layout) => layout,
            None => section.store_layout(name, of.layout).await?,
        };
        if root.layout == Some(layout) {
            let json = section.require_layout(name, layout).await?;
            section.keep_layout(&json, true).await?;
        }
        let tag = if root.layout.is_some() { root.tag } else { of.tag };
        section.replace_root(name, root, RootValue { tag, layout: Some(layout), ..root }).await
    }

    /// A root's layout as it is stored.
    pub async fn root_get_layout(&mut self, name: &[u8]) -> Result<Option<Vec<u8>>> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let Some(stored) = section.root_value(name).await?.layout else { return Ok(None) };
        section.require_layout(name, stored).await.map(Some)
    }

    /// Replaces or removes the layout of a root that is set, and compares it with nothing.
    pub async fn root_set_layout(&mut self, name: &[u8], json: Option<&[u8]>) -> Result<()> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let old = section.root_value(name).await?;
        if old.addr == 0 {
            let error = Error::Invalid(format!("there is no root \"{}\"", String::from_utf8_lossy(name)));
            return Err(section.refuse_by_reads(error).await);
        }
        let layout = match json {
            Some(json) => Some(section.store_layout(name, json).await?),
            None => None,
        };
        section.replace_root(name, old, RootValue { layout, ..old }).await
    }

    async fn layout_difference(
        &mut self,
        name: &[u8],
        root: RootValue,
        json: &[u8],
    ) -> Result<Option<String>> {
        let Some(stored) = root.layout.filter(|stored| stored.hash != xxh3_64(json)) else { return Ok(None) };
        let pair = xxh3_64_with_seed(json, stored.hash);
        if self.agreements().contains(pair) {
            return Ok(None);
        }
        let stored = self.require_layout(name, stored).await?;
        let difference = self.parse_layout(json)?.difference_from(&self.parse_layout(&stored)?);
        if difference.is_none() {
            self.agreements().insert(pair);
        }
        Ok(difference)
    }

    /// Fails if two of this program's fields could change places unnoticed.
    fn require_own_names(&mut self, name: &[u8], json: &[u8]) -> Result<()> {
        let Some(fields) = self.doubt_of(json)? else { return Ok(()) };
        Err(self.fail(Error::Invalid(format!(
            "the root \"{}\" cannot be checked: {fields} are alike, and this program shows no names for them, so they could \
             change places unnoticed. Compile with -std=c++20, or list the fields with HOLDFAST_FIELDS, as bit-fields, \
             references and packed fields need even there. If the root is set already, then call record_layout once",
            String::from_utf8_lossy(name)
        ))))
    }

    /// The same for a layout that an earlier release has stored.
    async fn require_stored_names(&mut self, name: &[u8], stored: StoredLayout) -> Result<()> {
        if self.agreements().contains(stored.hash) {
            return Ok(());
        }
        let json = self.require_layout(name, stored).await?;
        let Some(fields) = self.doubt_of(&json)? else { return Ok(()) };
        let error = Error::Invalid(format!(
            "the root \"{}\" cannot be checked: {fields} are alike, and were stored with no names. Call record_layout \
             once, from a program that has them in the order that wrote the data",
            String::from_utf8_lossy(name)
        ));
        Err(self.refuse_by_reads(error).await)
    }

    /// Fails if this program has named bytes that the root still sets aside, since another build could name them otherwise.
    /// Also if it sets bytes aside that only the root names, since it could carry them beyond that root's life.
    /// Opening does not record them, for it may be read-only, or be undone while the program keeps the pointer.
    async fn require_recorded(&mut self, name: &[u8], stored: StoredLayout, json: &[u8]) -> Result<()> {
        let pair = xxh3_64_with_seed(json, !stored.hash);
        if self.agreements().contains(pair) || xxh3_64(json) == stored.hash {
            return Ok(());
        }
        let theirs = self.require_layout(name, stored).await?;
        let (ours, theirs) = (self.parse_layout(json)?, self.parse_layout(&theirs)?);
        let root = String::from_utf8_lossy(name);
        let mut unrecorded = ours
            .unrecorded_in(&theirs)
            .map(|owner| format!("{owner} uses bytes that the root \"{root}\" still sets aside"));
        if let (None, Some(owner)) = (&unrecorded, theirs.unrecorded_in(&ours))
            && self.kept_layout(stored.hash).await?.is_none()
        {
            unrecorded =
                Some(format!("this program sets bytes aside that {owner} uses under the root \"{root}\""));
        }
        if let Some(cause) = unrecorded {
            let error = Error::Invalid(format!(
                "{cause}: call record_layout for it first, so that no other build gives them another meaning. See \
                 docs/guides/new-fields.md"
            ));
            return Err(self.refuse_by_reads(error).await);
        }
        self.require_one_meaning(name, &ours, &theirs).await?;
        // A copy that this try has made may yet be undone.
        if !self.heap.has_kept_layout {
            self.agreements().insert(pair);
        }
        Ok(())
    }

    /// A layout that has none is remembered by its hash.
    fn doubt_of(&mut self, json: &[u8]) -> Result<Option<String>> {
        let hash = xxh3_64(json);
        if self.agreements().contains(hash) {
            return Ok(None);
        }
        let layout = self.parse_layout(json)?;
        if let Some(refusal) = layout.unnamed_beside_spare() {
            return Err(self.fail(Error::Invalid(refusal)));
        }
        let doubt = layout.doubt();
        if doubt.is_none() {
            self.agreements().insert(hash);
        }
        Ok(doubt)
    }

    /// The root's layout, with any tags, marks and new fields that only `json` has. The two must agree.
    async fn add_news(&mut self, name: &[u8], root: RootValue, json: &[u8]) -> Result<Option<StoredLayout>> {
        let Some(stored) = root.layout.filter(|stored| stored.hash != xxh3_64(json)) else {
            return Ok(root.layout);
        };
        let stored = self.require_layout(name, stored).await?;
        let stored = self.parse_layout(&stored)?;
        let ours = self.parse_layout(json)?;
        let Some(merged) = stored.with_news_of(&ours) else { return Ok(root.layout) };
        self.require_one_meaning(name, &stored, &ours).await?;
        self.store_layout(name, merged.to_json().as_bytes()).await.map(Some)
    }

    /// Fails if `newer` has named bytes that `older` sets aside, and another root names them otherwise. A build that sets them aside
    /// could carry them from one root to the other.
    async fn require_one_meaning(&mut self, name: &[u8], older: &Layout, newer: &Layout) -> Result<()> {
        match self.find_second_meaning(name, older, newer).await? {
            Some(error) => Err(self.refuse_by_reads(error).await),
            None => Ok(()),
        }
    }

    pub(super) async fn find_second_meaning(
        &mut self,
        name: &[u8],
        older: &Layout,
        newer: &Layout,
    ) -> Result<Option<Error>> {
        let new_fields = older.named_by(newer);
        if new_fields.is_empty() {
            return Ok(None);
        }
        let mut compared = FxHashSet::default();
        let mut roots = roots::list(&self.books(), self).await?;
        roots.retain(|(other, _)| !is_early_record(other));
        // A root that is set makes the clearer message.
        roots.sort_by_key(|(_, root)| root.addr == 0);
        for (other, root) in roots {
            let Some(stored) = root.layout.filter(|it| other != name && compared.insert(it.hash)) else {
                continue;
            };
            // One that is damaged opens for nobody.
            let Some(layout) = self.read_layout(stored).await?.and_then(|json| Layout::from_json(&json).ok())
            else {
                continue;
            };
            if let Some(clash) = new_fields.iter().find_map(|field| field.clash_with(&layout)) {
                let other = String::from_utf8_lossy(&other);
                let place = match root.addr {
                    0 => format!("under a former root, whose layout is kept as \"{other}\""),
                    _ => format!("under the root \"{other}\""),
                };
                return Ok(Some(Error::Invalid(format!(
                    "under the root \"{}\", {clash} {place}: give the new field other bytes. See docs/guides/new-fields.md",
                    String::from_utf8_lossy(name)
                ))));
            }
        }
        Ok(None)
    }

    /// All that can be seen of a root with no layout: whether the type is larger than the block that starts there.
    async fn overrun(&mut self, root: RootValue, json: &[u8]) -> Result<Option<String>> {
        let offset = self.books().offset_of(Addr(root.addr));
        if root.layout.is_some() || self.is_private(offset) {
            return Ok(None);
        }
        let size = self.parse_layout(json)?[Layout::ROOT].size;
        let block = survey::block_from(self.books(), self, offset).await?;
        if let Some(len) = block.as_ref().map(len_of).filter(|&len| len < size) {
            return Ok(Some(format!("its type has {size} bytes in this program, but its block only {len}")));
        }
        Ok(None)
    }

    fn parse_layout(&mut self, json: &[u8]) -> Result<Layout> {
        Layout::from_json(json).map_err(|error| self.fail(error))
    }

    async fn store_layout(&mut self, name: &[u8], json: &[u8]) -> Result<StoredLayout> {
        self.check_may_set_root()?;
        let has_spare = self.parse_layout(json)?.has_spare();
        self.keep_layout(json, has_spare).await?;
        self.write_layout(name, json).await
    }

    pub(super) async fn write_layout(&mut self, name: &[u8], json: &[u8]) -> Result<StoredLayout> {
        let addr = self.alloc(json.len(), self.near_root(name)).await?;
        self.write(addr, json)?;
        Ok(StoredLayout { addr: addr.0, len: json.len() as u64, hash: xxh3_64(json) })
    }

    /// None if the block no longer holds it: a salvage lost it, or a program wrote over it.
    pub(crate) async fn read_layout(&mut self, stored: StoredLayout) -> Result<Option<Vec<u8>>> {
        let mut json = vec![0; MAX_LAYOUT_BYTES.min(stored.len as usize)];
        self.read(Addr(stored.addr), &mut json).await?;
        Ok((xxh3_64(&json) == stored.hash).then_some(json))
    }

    async fn require_layout(&mut self, name: &[u8], stored: StoredLayout) -> Result<Vec<u8>> {
        if let Some(json) = self.read_layout(stored).await? {
            return Ok(json);
        }
        let error = Error::Invalid(format!(
            "the layout of the root \"{}\", at {}, was lost in a salvage or written over: call forget_layout, and \
             then record_layout from a program that has the right types",
            String::from_utf8_lossy(name),
            Addr(stored.addr)
        ));
        Err(self.refuse_by_reads(error).await)
    }
}
