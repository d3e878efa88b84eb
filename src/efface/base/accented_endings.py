"""The endings whose accents change a word's stem, by language. journal/accents-and-stems.md has the method."""

ENDINGS = {
    "basque": """
        ñi
    """,
    "catalan": """
        à ància àssem àtiva àveu ábamos án áramos ás ásemos áveu ça è èixer èssiu é éis éramos és ésemos éssem éssiu
        í íais íamos ían ías ícia ícies íem íeu ís íssim íssima íssimes íssims ístic ívol ïm ïu ò òria òries ó ógica
        ógics ógiques ós ús ües
    """,
    "czech": """
        ách ám ávce é ého ému í ích ího ím ími ímu ých ým če čem čet či čin čina činou činu činy čině čtiny čtině
        čtí čí čích čího čím ěte ětem ěti ň štiny štině ští ům ův žete
    """,
    "danish": """
        ærlig ærlige ærligt øst
    """,
    "dutch": """
        ële ëren
    """,
    "estonian": """
        äeb äed äeks äeksid äeksime äeksin äeksite äeme äen äete äevad ägema ägemata äha ähakse ähti äi äia äiakse
        äib äid äidi äiks äiksid äiksime äiksin äiksite äima äimata äime äin äis äite äivad ääb ääd ääda äädakse
        äädi ääks ääksid ääksime ääksin ääksite ääme ään ääte äävad õeb õed õeks õeksid õeksime õeksin õeksite õeme
        õen õete õevad õi õib õid õida õidakse õidi õiks õiksid õiksime õiksin õiksite õima õimata õime õin õis õite
        õivad ööb ööd öödakse öödi ööks ööksid ööksime ööksin ööksite ööma öömata ööme öön ööte öövad üüa üüakse üüb
        üüd üüdi üüks üüksid üüksime üüksin üüksite üüma üümata üüme üün üüs üüte üüvad
    """,
    "finnish": """
        ät
    """,
    "french": """
        èr ère èrement èrent ères é ée ées és îmes ïcité ïque ïques ïs ïsme
    """,
    "german": """
        äer
    """,
    "hungarian": """
        á ád ádban ái áit ák ákat ál ám án ánk ánt át é éd éi ék ékben éke ékei éken éket éki ékot ékre ékről ékát
        él ém én énet ént épp éppen ért ét éttel ít ó óan óban ód ódban ódon ódot ók óka ókai ókat ól óm ón ónak ót
        óvá öm úk úl ő őbe őben ően ők őke őket őkkel őknek ől őnek őre őt ővé
    """,
    "irish": """
        áibh áil áilíocht áimh áin áire áirí éamh í íoch íocht íochta íochtaí óideacha óidigh úil
    """,
    "italian": """
        à é í ò
    """,
    "lithuanian": """
        č čas če čia čiai čiais čiam čiame čiams čiant čiantis čias čiasi čiau čiaus čiausi čiausia čiausiai
        čiausias čiausio čiausiojo čiausios čio čioje čioji čiojo čiomis čios čiose čiosios čioti čiu čiui čiuje
        čiukas čiulis čiumi čiuojant čiuose čiuosi čiuoti čius čią čiąją čiąjį čių čiųjų čo čus čą čų ė ėj ėja ėjai
        ėjais ėjams ėjant ėjas ėjau ėjaus ėje ėjo ėjom ėjome ėjomės ėjos ėjosi ėjote ėjui ėjus ėjusi ėją ėjėjas ėję
        ėjęs ėjį ėjų ėl ėliai ėlio ėlis ėliuose ėlius ėlių ėlyje ėlė ėlės ėlį ėm ėme ėmis ėms ėmės ėn ės ėse ėt ėta
        ėtai ėtas ėte ėti ėties ėtimi ėtinga ėtingas ėtis ėto ėtoja ėtojai ėtojas ėtojo ėtoją ėtojų ėtos ėtyje ėtės
        ėtų į ška škai škas škaus škia škiai škio škis škių ško škoji škos škosios škus škyje šką škė škų škųjų št
        šč ų ųj ųjį ųjų ųs ųsi ž žas že žia žiai žiais žiame žiant žiantis žiasi žiau žiausia žiausias žiausio
        žiausios žiausią žiausių žio žioje žioji žiojo žiojoje žios žiosios žioti žiu žiui žiulis žiulė žiulę žiulį
        žiuose žiuotis žius žiąją žių žiųjų žo
    """,
    "norwegian": """
        å år ås ær ærlig ærlige ærs ært ærte
    """,
    "polish": """
        ów ą ąc ąca ące ącego ącej ący ących ącym ącymi ącą ąłeś ć ę ęcie ęli ł ła łaby łabym łam łaś łby łbym łbyś
        łem łeś ło łoby ły łyby łyście łyśmy ś ście śmy ść
    """,
    "portuguese": """
        á ária ásseis ássemos ávamos áveis ável ância ãe ães ão ãos ção ções ésseis ência ências êssemos íamos ída
        ídas ído ídos íeis ísseis íssemos ível õe
    """,
    "romanian": """
        ând ându ânt ântul ântului ă ăi ăm ărea ăsc ăște ăști ăți șe șele șelor și șii ște ști știului ți ția ție
        ției ții țiile țiilor ților țiune țiunea țiuni țiunii țiunile țiunilor ță
    """,
    "serbian": """
        ćali ćam ćamo ćati ćen ćena ćeni ćeno đaje đaju šan šte
    """,
    "spanish": """
        á ábamos áis éis éramos és ésemos í ía íais íamos ían ías íes ís ó üe
    """,
    "swedish": """
        ände ändes är å åket ås åt ör öst östern
    """,
    "turkish": """
        çe önce önde önden öne öte öteki öye öyle öyledir öyleydi öyleyim öyleyse öğle ükten üler üm ümden üme ümle
        ün ünce ünde ündeki ünden üne ünler ünlerin ünü ünün ürdüler üste üye üzdeki üze üçte üğü ğ ğa ğda ğdan ğde
        ğdu ğe ği ğidir ğim ğima ğimda ğimde ğimi ğimiz ğimizde ğimizi ğin ğina ğince ğinda ğindan ğinde ğinden ğine
        ğini ğinin ğiniz ğinizde ğinizi ğiyla ğiyle ğiz ğla ğlari ğmuş ğu ğudur ğum ğumda ğumdan ğumu ğumuz ğumuzu
        ğun ğuna ğunca ğunda ğundan ğunu ğunun ğunuz ğunuzu ğuz ğü ğümde ğün ğünde ğüne ğünü ş şilerin şim şin şina
        şinda şinde şinden şine şini şinin şiniz şiyle şlar şlardir şler şlerdir şsin ştir ştur şum şun şuna şunu
    """,
}

# Those that hardly any word has without the accents, so that a query which lacks them is taken to mean them.
IMPLIED = {
    "catalan": """
        ió iós tícia èixer ístic òria
    """,
    "czech": """
        cím cům dím hám jím kám lům mím ním nímu tám tím tům vám vím yslím ách ého ích ího ých ým ělám řím ším žete
    """,
    "french": """
        lité oyé vité ère èrement ères ée ées
    """,
    "hungarian": """
        artó ató ból ején enként enő ető etők iről itől jtó ján kről ktől lről ltó olják pját rről sítő tják tját
        tről ttó ttól yről zítő árják épp éppen éről őben
    """,
    "irish": """
        anáil báil ceáil dáil gáil láil neáil ocáil páil rnáil ráil seáil sáil teáil táil í íocht íochta óideacha
        óidigh
    """,
    "lithuanian": """
        dėjo dėjų ienį kėjo kėjų kėlė lėjo lėmis mėjo nėmis nėms rėjo rėjų sėjo tėjo umėte čia čiai čiais čiame
        čiams čias čiasi čiau čiausiai čio čioje čios čiui čius čių ėja ėjai ėjas ėjau ėje ėjome ėjos ėjus ėjusi
        ėjęs ėti ėtojų ška škai škas škia škio škių škos škų ųjų žia žiai žiau žio žius žių
    """,
    "polish": """
        adał adzić alić awał awić awił awiła azić brać cać cić cił ciła dać dała dzieć erać gać grać hać hał hodzić
        iać iałem iące ją jąc jąca jące jący kać lił mać mał nał nałem nił niła nąć obić obił onić ował owała owałem
        owił pać pić pił rał rała sać sał sić sił siła stał słać tać wać zać zał zała załem ział ziała ził ziła
        ziłem ząca zące zący ów ącego ącej ących ącym łam łał łby łbym ło łoby ły ś ście śmy
    """,
    "portuguese": """
        dência gência iência tência áveis ável ância ão ções ências ível
    """,
    "romanian": """
        ația ație ației ații ațiile că eți eții iește itară iți iții lară lație nară nește ntară rește sește ză ând
        ându ști țiilor țiuni
    """,
    "spanish": """
        dería dría erían ibió ndía nían ogía omía onía ríamos tería tía uió uía éis
    """,
    "swedish": """
        löst
    """,
}

# Frequent words that would be no words with one of the endings, and would then get the stem of an unrelated word.
NEVER_ACCENTED = {
    "french": """
        avis dis fois lis mis mois pis pris vis
    """,
    "polish": """
        niemiec polacy prac pracy wraca
    """,
    "spanish": """
        barrio bolivia casi colegio contrario copia estadio mario medio novia novio patio previa primaria
        principio promedio rosario salario series serio victoria
    """,
    "turkish": """
        analiz antik aziz bina dahi ege haydi kadir kesin kore parti romantik sanayi sinema takdir vakti
    """,
}
